package command

// With any of these flags, what a tool writes follows from the files that it reads. None asks about the
// machine, the time or a file's age, draws a random number, or keeps anything from one run to the next.
// A flag that takes a value after "=" is listed without it.
var (
	plainFlags = set(`-O -O0 -O1 -O2 -O3 -Os -Oz -Og -std -ansi -pedantic -pedantic-errors -w -pipe -P -C -undef -trigraphs -cpp -nocpp
		-MD -MMD -MP -rdynamic -s -Qunused-arguments -pg`)

	shapingFlags = set(`-pthread -shared -static -static-pie -pie -no-pie -r -nostdlib -nostdlib++ -nostdinc -nostdinc++ -nostartfiles
		-nodefaultlibs -static-libgcc -shared-libgcc -static-libstdc++ -static-libgfortran -stdlib -rtlib --rtlib -unwindlib --unwindlib
		-no-canonical-prefixes -fuse-ld -fopenmp -Ofast -ffast-math -fintegrated-as -fno-integrated-as`)

	// opaqueFlags may put a path in an output compressed or hashed.
	opaqueFlags = set(`-gz -gsplit-dwarf -fdebug-types-section -flto -fsanitize -frecord-gcc-switches -fwhole-program-vtables`)

	debugFlags = set(`-g -g0 -g1 -g2 -g3 -ggdb -ggdb1 -ggdb2 -ggdb3 -gdwarf -gdwarf-2 -gdwarf-3 -gdwarf-4 -gdwarf-5 -gline-tables-only
		-gcolumn-info -gno-column-info -gstrict-dwarf -ggnu-pubnames -gdwarf-aranges`)

	machineChoices = set(`-march -mtune -mcpu -mfpu -mfpmath -mabi -mfloat-abi -mcmodel -mtls-dialect -mbranch-protection -masm -mregparm
		-mprefer-vector-width -mpreferred-stack-boundary -mincoming-stack-boundary -mstack-alignment -mindirect-branch -mfunction-return`)

	// features follow -f or -fno-.
	features = set(`PIC pic PIE pie plt common builtin builtin-malloc builtin-calloc builtin-realloc builtin-free builtin-memcmp builtin-memcpy
		builtin-memset builtin-strlen builtin-printf freestanding hosted asm gnu89-inline gnu-keywords ms-extensions permissive operator-names
		signed-char unsigned-char short-enums short-wchar signed-bitfields wrapv trapv strict-overflow strict-aliasing strict-enums char8_t
		exceptions cxx-exceptions non-call-exceptions rtti threadsafe-statics use-cxa-atexit sized-deallocation aligned-new aligned-allocation
		coroutines coroutines-ts concepts elide-constructors access-control check-new enforce-eh-specs implicit-templates lifetime-dse
		template-depth template-backtrace-limit constexpr-depth constexpr-steps constexpr-ops-limit bracket-depth abi-version blocks
		visibility visibility-inlines-hidden semantic-interposition function-sections data-sections merge-constants merge-all-constants
		unwind-tables asynchronous-unwind-tables omit-frame-pointer optimize-sibling-calls tls-model ident addrsig zero-initialized-in-bss
		stack-protector stack-protector-strong stack-protector-all stack-clash-protection stack-check cf-protection trivial-auto-var-init
		zero-call-used-regs delete-null-pointer-checks strict-flex-arrays hardened inline inline-functions inline-limit inline-small-functions
		keep-inline-functions unroll-loops unroll-all-loops peel-loops tree-vectorize tree-slp-vectorize tree-loop-vectorize vectorize
		slp-vectorize vect-cost-model tree-vrp tree-pre tree-dse tree-loop-distribute-patterns ipa-pta ipa-sra ipa-cp ipa-icf devirtualize
		align-functions align-loops align-jumps align-labels jump-tables schedule-insns schedule-insns2 reorder-blocks
		reorder-blocks-and-partition toplevel-reorder aggressive-loop-optimizations expensive-optimizations strength-reduce gcse tracer
		math-errno finite-math-only unsafe-math-optimizations associative-math reciprocal-math trapping-math rounding-math signaling-nans
		signed-zeros fp-contract excess-precision float-store cx-limited-range single-precision-constant fast-math lax-vector-conversions
		diagnostics-color color-diagnostics diagnostics-show-option diagnostics-show-caret diagnostics-show-template-tree caret-diagnostics
		ansi-escape-codes show-column message-length max-errors error-limit macro-backtrace-limit track-macro-expansion pch-preprocess
		var-tracking var-tracking-assignments eliminate-unused-debug-types standalone-debug limit-debug-info dollars-in-identifiers
		input-charset random-seed fat-lto-objects sanitize-recover sanitize-trap sanitize-address-use-after-scope instrument-functions
		objc-call-cxx-cdtors objc-arc complete-member-pointers split-dwarf-inlining builtin-bcmp pretty-templates new-alignment
		delayed-template-parsing ms-compatibility declspec strict-vtable-pointers strict-return unique-section-names stack-arrays
		syntax-only preprocessed free-form fixed-form free-line-length-none fixed-line-length-none fixed-line-length-132 recursive
		implicit-none backtrace underscoring second-underscore default-real-8 default-double-8 default-integer-8 allow-argument-mismatch
		automatic range-check backslash bounds-check check convert frontend-optimize`)

	assemblerFlags = set(`--noexecstack --execstack --fatal-warnings --no-warn -mbig-obj -mbranches-within-32B-boundaries --32 --64`)

	// The linker's flags go without their dashes.
	linkerSwitches = set(`as-needed no-as-needed start-group end-group ( ) whole-archive no-whole-archive no-undefined allow-shlib-undefined
		no-allow-shlib-undefined undefined-version no-undefined-version gc-sections no-gc-sections export-dynamic no-export-dynamic E
		Bsymbolic Bsymbolic-functions Bstatic Bdynamic enable-new-dtags disable-new-dtags fatal-warnings no-fatal-warnings warn-common
		warn-unresolved-symbols warn-shared-textrel warn-execstack no-warn-execstack no-warn-rwx-segments sort-common build-id eh-frame-hdr
		strip-all strip-debug discard-all discard-locals s S x X pie no-pie shared static relax no-relax push-state pop-state emit-relocs
		allow-multiple-definition copy-dt-needed-entries no-copy-dt-needed-entries color-diagnostics no-keep-memory gdb-index default-symver`)
	linkerSettings = set(`z O m h e u soname entry undefined defsym wrap hash-style exclude-libs unresolved-symbols icf sort-section
		compress-debug-sections dynamic-linker export-dynamic-symbol require-defined init fini pack-dyn-relocs`)
	linkerFiles = set(`T script version-script dynamic-list retain-symbols-file`)
)
