# known-bug go-junit-omits-unbuilt-tests expected: a case for the tests
# The tests of the packages a and b import lib, which does not compile. `quarry test --junit` fails, as it should.
# Right: the file has "every chosen test", and "a test that could not be built has an `error`" (docs/daily.md). So it names a and b, or their tests.
# CONTROL=1 lets lib compile, and has both tests fail.
. "$(dirname "$0")/_clients.sh"
with_go
put go.mod 'module example.test/app' 'go 1.24'
put lib/lib.go 'package lib' "var N = $(trigger && echo undefined || echo 1)"
for name in a b; do
	put $name/${name}_test.go "package $name" 'import ("testing"; "example.test/app/lib")' "func TestIn${name^}(t *testing.T) { t.Fatal(lib.N) }"
done
cluster
prepare init -- -vet=off # which only saves time
try test --junit "$T/junit.xml"
[ $CODE = 1 ] || broken "$(told)"
names=$(python3 -c 'import sys, xml.etree.ElementTree as xml
print(", ".join(case.get("name") for case in xml.parse(sys.argv[1]).iter("testcase") if len(case)))' "$T/junit.xml") || exit 2
for name in a b; do
	grep -q "TestIn${name^}\|app/$name\b" <<<"$names" || wrong "a case for the tests of each of a and b" "only: $names"
done
