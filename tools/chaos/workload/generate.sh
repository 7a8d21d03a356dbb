# generate.sh DEPTH PADDING writes a header and a recipe. Above depth 1 the recipe runs this script again.
# At depth 1 it compiles each source with the header, and links the objects.
{ cat parent; echo "level $1"; } >header

if [ "$1" -gt 1 ]; then
	cat >build.json <<END
{"steps": {"generate-$1": {
  "inputs": {"generate.sh": "./generate.sh", "parent": "./header", "src": "./src"},
  "run": ["sh", "-e", "generate.sh", "$(($1 - 1))", "$2"],
  "recipes": {"out": "build.json"}}},
 "outputs": {"app": "generate-$1^out^app", "dist": "generate-$1^out^dist"}}
END
	exit
fi

cat >link.sh <<'END'
{ cat obj/*; yes "$(cat obj/* | sha256sum)" | head -c "$1"; } >app
chmod +x app
mkdir -p dist/obj dist/empty
for object in obj/*; do cat "$object" >"dist/$object"; done
ln -s obj/0 dist/latest
END

for source in src/*; do
	n=${source#src/}
	objects="$objects\"obj/$n\": \"compile-$n^out\", "
	compiles="$compiles\"compile-$n\": {
  \"inputs\": {\"header\": \"./header\", \"source\": \"./$source\"},
  \"run\": [\"sh\", \"-ec\", \"sleep 0.1; cat header source | sha256sum >out\"],
  \"outputs\": {\"out\": \"out\"}},"
done

cat >build.json <<END
{"steps": {$compiles "link": {
  "inputs": {$objects "link.sh": "./link.sh"},
  "run": ["sh", "-e", "link.sh", "$2"],
  "outputs": {"app": "app", "dist": "dist"}}},
 "outputs": {"app": "link^app", "dist": "link^dist"}}
END
