package catalog

import "strconv"

// LastRestore returns the value of RestoredKey, or 0 if the catalog has never lost anything.
func LastRestore(restored Entry) int64 {
	micros, _ := strconv.ParseInt(string(restored.Value), 10, 64) // an absent key is empty
	return micros
}
