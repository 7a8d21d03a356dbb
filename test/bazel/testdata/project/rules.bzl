"""Rules that need no download."""

def _tree(ctx):
    out = ctx.actions.declare_directory(ctx.label.name)
    ctx.actions.run_shell(outputs = [out], command = "cd '%s' && %s" % (out.path, ctx.attr.script))
    return [DefaultInfo(files = depset([out]))]

tree = rule(_tree, attrs = {"script": attr.string()})

def _link(ctx):
    out = ctx.actions.declare_symlink(ctx.label.name)
    ctx.actions.run_shell(outputs = [out], command = "ln -s '%s' '%s'" % (ctx.attr.target, out.path))
    return [DefaultInfo(files = depset([out]))]

link = rule(_link, attrs = {"target": attr.string()})

def _script_test(ctx):
    out = ctx.actions.declare_file(ctx.label.name + ".sh")
    ctx.actions.write(out, "#!/bin/sh\n" + ctx.attr.script + "\n", is_executable = True)
    return [DefaultInfo(executable = out, runfiles = ctx.runfiles(ctx.files.data))]

script_test = rule(_script_test, test = True, attrs = {"script": attr.string(), "data": attr.label_list(allow_files = True)})
