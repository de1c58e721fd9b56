package intake

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
)

// This file reads the spools of release 0.5.0, which have no checksums. Their lock file says why their parts can be trusted:
// it has syncedMark, or the boot in whose page cache they were written.
const syncedMark = "synced"

func trusted(dir string) bool {
	mark, _ := os.ReadFile(filepath.Join(dir, lockName))
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(mark) == syncedMark || len(mark) > 0 && bytes.Equal(mark, boot)
}

// findBlanks returns the runs of zeros that a power cut may have left in some parts.
// A disk is written by blocks, so each run reaches to the end of a block or a part.
func findBlanks(dir string, parts []*part) (blank Stretches, _ error) {
	const leastZeros = 64
	for _, p := range parts {
		data, err := os.ReadFile(partPath(dir, p, partSuffix))
		if err != nil {
			return nil, err
		}
		to := p.From
		for block := range slices.Chunk(data, blockBytes) {
			to += int64(len(block))
			run := Stretch{to - int64(len(block)-len(bytes.TrimRight(block, "\x00"))), to}
			goesOn := len(blank) > 0 && blank[len(blank)-1].To == run.From
			if goesOn || run.Len() >= leastZeros && to > blockBytes { // the first block may be a padded header
				blank.Add(run)
			}
		}
	}
	return blank, nil
}
