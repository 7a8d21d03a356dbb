package content

// Kind says how to read a blob. The numbers are part of stored formats.
type Kind uint8

// The kinds of Node.
const (
	KindFile      Kind = 1
	KindDirectory Kind = 2
	KindLink      Kind = 3
	KindRecipe    Kind = 4
)

func (k Kind) String() string {
	switch k {
	case KindFile:
		return "file"
	case KindDirectory:
		return "directory"
	case KindLink:
		return "link"
	case KindRecipe:
		return "recipe"
	}
	return "unknown"
}

// A Node is a value that steps pass to one another. Equal content gives == Nodes.
type Node struct {
	Ref
	Kind       Kind
	Executable bool   // files only
	Target     string // links only: the blob's bytes, kept at hand so that trees merge without a fetch
}

// File returns the Node of a regular file.
func File(ref Ref, executable bool) Node {
	return Node{Ref: ref, Kind: KindFile, Executable: executable}
}

// Tree returns the Node of a directory.
func Tree(ref Ref) Node { return Node{Ref: ref, Kind: KindDirectory} }

// Link returns the Node of a symbolic link.
func Link(target string) Node {
	return Node{Ref: RefOf([]byte(target)), Kind: KindLink, Target: target}
}

// An Entry is a Node with a name: a member of a directory, or an output.
type Entry struct {
	Name string
	Node
}

// LayerPath is the Path of a Mount that is a layer: a directory that is laid over all
// other mounts and the layers before it. So the order of layers matters, unlike that of other mounts.
const LayerPath = ""

// ImagePath is the Path of a Mount that is a step's own image: a directory that the step sees
// as its root. It is an input like any other, but no part of the merged tree.
const ImagePath = "/"

// A Mount places a Node in a tree. Path is clean and relative, "." for the root, LayerPath or ImagePath.
type Mount struct {
	Path string
	Node Node
}
