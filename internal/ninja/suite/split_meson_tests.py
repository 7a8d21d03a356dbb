"""Prints each test of the Meson build directory argv[1] as a pickle of its own, which is the same in each run.

Objects are copied whole, whatever their classes and fields, so Meson's modules need not be at hand.
"""
import base64, json, os, pickle, re, struct, subprocess, sys, tempfile


class Copy:
    """How a pickle makes an object. Each class or function that it names becomes a subclass."""

    def __new__(cls, *arguments):
        self = object.__new__(cls)
        self.arguments, self.maker, self.state, self.members, self.pairs = arguments, pickle.NEWOBJ, None, [], []
        return self

    def __init__(self, *_):
        self.maker = pickle.REDUCE

    def __setstate__(self, state):
        self.state = state

    def __setitem__(self, key, value):
        self.pairs += [key, value]

    def append(self, member):
        self.members.append(member)


class Reader(pickle.Unpickler):
    def find_class(self, module, name):
        return type(name, (Copy,), {'names': (module, name)})


def load(name):
    with open(os.path.join(private, name), 'rb') as file:
        return Reader(file).load()


def marked(values):
    return pickle.MARK + b''.join(map(spell, values))


def spell(value):
    """Returns the opcodes that push a value. Python's own writer orders sets at random, and needs the classes."""
    if isinstance(value, type):
        return b''.join(map(spell, value.names)) + pickle.STACK_GLOBAL
    if isinstance(value, Copy):
        text = spell(type(value)) + spell(value.arguments) + value.maker
        text += marked(value.members) + pickle.APPENDS if value.members else b''
        text += marked(value.pairs) + pickle.SETITEMS if value.pairs else b''
        return text if value.state is None else text + spell(value.state) + pickle.BUILD
    if isinstance(value, dict):
        return marked(part for pair in value.items() for part in pair) + pickle.DICT
    if isinstance(value, list):
        return marked(value) + pickle.LIST
    if isinstance(value, tuple):
        return marked(value) + pickle.TUPLE
    if isinstance(value, set):
        return pickle.EMPTY_SET + marked(sorted(value, key=spell)) + pickle.ADDITEMS
    if isinstance(value, frozenset):
        return marked(sorted(value, key=spell)) + pickle.FROZENSET
    if isinstance(value, str):
        text = value.encode('utf-8', 'surrogatepass')
        return pickle.BINUNICODE + struct.pack('<I', len(text)) + text
    return pickle.dumps(value, 3)[2:-1]  # without the protocol and STOP


def dumps(value):
    return pickle.PROTO + b'\x04' + spell(value) + pickle.STOP


def not_excluded(tests):
    """Asks Meson which tests its default setup leaves, since versions match suites in different ways."""
    names = [test.state['name'] for test in tests]
    for number, test in enumerate(tests):
        test.state['name'] = 'quarry-%d' % number
    with tempfile.TemporaryDirectory() as top:
        os.mkdir(top + '/meson-private')
        for name in 'build.dat', 'coredata.dat':
            os.symlink(os.path.join(private, name), top + '/meson-private/' + name)
        with open(top + '/meson-private/meson_test_setup.dat', 'wb') as file:
            file.write(dumps(tests))
        listing = subprocess.check_output(meson + ['test', '-C', top, '--no-rebuild', '--list'])
    for name, test in zip(names, tests):
        test.state['name'] = name
    return [tests[int(number)] for number in re.findall(rb'quarry-(\d+)$', listing, re.M)]


def describe(test):
    fields = test.state
    depends, fields['depends'] = sorted(fields['depends']), []  # they are built, and come in any order
    fields['workdir'] = fields['workdir'] or directory
    record = dumps([test])
    is_whole = fields.get('should_fail') or fields.get('expected_fail') or b'_SHARD' in record or is_wrapped
    return dict(Name=fields['name'], Command=fields['fname'] + fields['cmd_args'], Dir=fields['workdir'],
                Depends=depends, IsJudgedWhole=bool(is_whole), Record=base64.b64encode(record).decode())


directory = sys.argv[1]
private = os.path.join(directory, 'meson-private')
build, tests = load('build.dat').state, load('meson_test_setup.dat')
meson = load('coredata.dat').state['meson_command']

# After the project's own changes to variables, Meson adds a set of the libraries' directories.
for declared, test in zip(sorted(build['tests'], key=lambda test: -test.state['priority']), tests):
    for _, name, values, _ in test.state['env'].state['envvars'][len(declared.state['env'].state['envvars']):]:
        if name.endswith('LD_LIBRARY_PATH'):
            values.sort()

default = build['test_setup_default_name']
setups = {name: setup for name, setup in build['test_setups'].items() if name == default}
is_wrapped = any(setup.state['exe_wrapper'] or setup.state['gdb'] for setup in setups.values())
if any(setup.state['exclude_suites'] for setup in setups.values()):
    tests = not_excluded(tests)
ending = spell({'test_setups': setups, 'test_setup_default_name': default}) + pickle.BUILD + pickle.STOP
print(json.dumps(dict(Program=meson, Setup=base64.b64encode(ending).decode(), Tests=list(map(describe, tests)))))
