package placement

import (
	"encoding/binary"
	"slices"
)

// A Share says which blobs one node owns, in a form that can be sent, stored and compared. It is the node's ID and then
// a table: its flags, and for each node its ID and a number for its zone and absence.
type Share string

const (
	idBytes   = 8
	nodeBytes = idBytes + 2

	labelledFlag, byZoneFlag = 1, 2
	absentBit                = 1 << 15
)

// Share returns that of the node with an ID, which owns nothing if it is not in the table.
func (t Table) Share(id uint64) Share {
	out := append(binary.LittleEndian.AppendUint64(nil, id), 0)
	if t.zones != nil {
		out[idBytes] |= labelledFlag
	}
	if t.byZone {
		out[idBytes] |= byZoneFlag
	}
	for node, seed := range t.seeds {
		var place uint16
		if t.zones != nil {
			place = uint16(t.zones[node])
		}
		if t.absent != nil && t.absent[node] {
			place |= absentBit
		}
		out = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(out, seed), place)
	}
	return Share(out)
}

// Parse undoes Table.Share. A Share that is empty or malformed has a table without nodes.
func (s Share) Parse() (t Table, id uint64) {
	raw := []byte(s)
	if len(raw) <= idBytes || (len(raw)-idBytes-1)%nodeBytes != 0 {
		return Table{}, 0
	}
	flags, nodes := raw[idBytes], raw[idBytes+1:]
	for node := range slices.Chunk(nodes, nodeBytes) {
		place := binary.LittleEndian.Uint16(node[idBytes:])
		t.seeds, t.absent = append(t.seeds, binary.LittleEndian.Uint64(node)), append(t.absent, place&absentBit != 0)
		if t.zones = append(t.zones, int(place&^absentBit)); int(place&^absentBit) >= len(nodes)/nodeBytes {
			return Table{}, 0
		}
	}
	if flags&labelledFlag == 0 {
		t.zones = nil
	}
	if !slices.Contains(t.absent, true) {
		t.absent = nil
	}
	t.byZone = flags&byZoneFlag != 0 && t.zones != nil
	return t, binary.LittleEndian.Uint64(raw)
}

// SameTable reports whether two shares are of one table.
func (s Share) SameTable(other Share) bool {
	return len(s) > idBytes && len(other) > idBytes && s[idBytes:] == other[idBytes:]
}
