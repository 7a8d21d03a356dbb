# Writes a recipe with a step that counts the words of each note, and one that
# gathers the counts. The notes' names go into JSON as they are: keep them plain.
set -eu
exec >generated.json

echo '{"steps": {'
counts=
for path in notes/*; do
  name=${path#notes/}
  counts="$counts${counts:+, }\"counts/$name\": \"count $name^out\""
  cat <<END
  "count $name": {
    "inputs":  {"note": "./$path"},
    "run":     ["sh", "-c", "wc -w <note >count"],
    "outputs": {"out": "count"}
  },
END
done
cat <<END
  "report": {
    "inputs":  {$counts},
    "run":     ["sh", "-c", "cd counts; grep -H . * | tr : ' ' >../report"],
    "outputs": {"out": "report"}
  }},
  "outputs": {"report": "report^out"}
}
END
