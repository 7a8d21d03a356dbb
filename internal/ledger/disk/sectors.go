package disk

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A disk writes a sector whole. So in a file whose every sector has its own checksum, a loss of power leaves only
// sound sectors, old or new, and any other sector is damage. The checksum also covers the sector's place.
//
//	sector = checksum payload
const (
	sectorBytes  = 512
	payloadBytes = sectorBytes - crc32.Size
)

// appendSectors encodes payload, padded with zeros, as the sectors from number first on.
func appendSectors(to []byte, first int, payload []byte) []byte {
	for part := range slices.Chunk(payload, payloadBytes) {
		to = append(to, make([]byte, sectorBytes)...)
		sector := to[len(to)-sectorBytes:]
		copy(sector[crc32.Size:], part)
		binary.BigEndian.PutUint32(sector, sectorChecksum(first, sector))
		first++
	}
	return to
}

// decodeSectors returns the payloads of a file's sectors, up to the first that is damaged.
func decodeSectors(file []byte) (payload []byte) {
	for number := range len(file) / sectorBytes {
		sector := file[number*sectorBytes:][:sectorBytes]
		if binary.BigEndian.Uint32(sector) != sectorChecksum(number, sector) {
			break
		}
		payload = append(payload, sector[crc32.Size:]...)
	}
	return payload
}

func sectorChecksum(number int, sector []byte) uint32 {
	return crc32.Update(uint32(number), crc32.IEEETable, sector[crc32.Size:])
}
