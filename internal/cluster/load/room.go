package load

// FreeRoom returns the room that jobs may take on some nodes. A disk that several share counts
// once, as the one that finds most room on it has it. What each would give back is its own.
func FreeRoom(reports []Report) (bytes int64) {
	type disk struct {
		machine uint64
		name    string
	}
	counted := map[disk]int64{}
	for i := range reports {
		r := &reports[i]
		bytes += r.DiskFree
		var all int64
		for _, free := range r.Disks {
			all += free
		}
		disks := r.Disks
		if r.Machine == 0 {
			continue
		} else if all == 0 { // those that name none are taken to share one
			disks, all = map[string]int64{"": 1}, 1
		}
		for name, free := range disks {
			d, empty := disk{r.Machine, name}, int64(float64(free)/float64(all)*float64(r.DiskFree-r.DiskReclaimable))
			bytes -= min(empty, counted[d])
			counted[d] = max(empty, counted[d])
		}
	}
	return bytes
}
