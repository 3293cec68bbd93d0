package object

import "fmt"

// Type is the type of an object. The values are those of Git's pack format.
type Type uint8

// The object types.
const (
	TypeCommit Type = 1 + iota
	TypeTree
	TypeBlob
	TypeTag
)

var typeNames = [...]string{TypeCommit: "commit", TypeTree: "tree", TypeBlob: "blob", TypeTag: "tag"}

func (t Type) String() string {
	if t < TypeCommit || t > TypeTag {
		return fmt.Sprintf("type %d", uint8(t))
	}
	return typeNames[t]
}

// ParseType converts Git's name of an object type.
func ParseType(name []byte) (Type, error) {
	for t := TypeCommit; t <= TypeTag; t++ {
		if string(name) == typeNames[t] {
			return t, nil
		}
	}
	return 0, fmt.Errorf("object type %.20q is unknown", string(name))
}
