package version

import (
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

// MoverPurpose is what a Mover is for, and is fixed when that starts. Only the functions below make one.
// Each takes the signal as it is to be, if that matters, and the erasure code of the new files, which is zero for plain copies.
type MoverPurpose struct {
	// code is that of the stripes that the mover lists. Its pages get enough copies to survive what stripes of pageCode do.
	code, pageCode placement.Code
	// byHand gives further copies to the rows, since somebody chose their placement.
	byHand bool
	// usesReserve lets it write its pages on full disks.
	usesReserve bool
	// leavesSpare is for the record's SpareIsLeft.
	leavesSpare bool
	// replacesLost says that the old files are lost, at least in part. What is left of them is a spare only until the proof.
	replacesLost bool
}

// Code returns that of the stripes that the mover lists, or zero if it lists copies.
func (p MoverPurpose) Code() placement.Code { return p.code }

// ToWrite is for new files that replace none, and that are placed automatically.
func ToWrite(code placement.Code) MoverPurpose { return MoverPurpose{code: code, pageCode: code} }

// ToRewrite is for the same rows in new files, with the same distribution: a seal, a rebase, a rebalance or a salvage.
func ToRewrite(sig *api.Signal, code placement.Code) MoverPurpose {
	p := ToWrite(code)
	p.byHand = placement.ByHand(sig)
	return p
}

// ToRedistribute is for the same rows in a new distribution. Jobs then read the new files, and not the spare.
func ToRedistribute(sig *api.Signal, code placement.Code) MoverPurpose {
	p := ToRewrite(sig, code)
	p.leavesSpare = true
	return p
}

// ToTakeUp is for replacing a version's lost files with those in lost+found. Until that is done, lost+found can't be purged to make room.
func ToTakeUp(sig *api.Signal, code placement.Code) MoverPurpose {
	p := ToRedistribute(sig, code)
	p.replacesLost, p.usesReserve = true, true
	return p
}

// ToAdopt is for listing, in lost+found, files that the catalog did not know.
func ToAdopt(code placement.Code) MoverPurpose {
	return MoverPurpose{code: code, pageCode: code, usesReserve: true}
}

// ToUpgrade is for converting a version of format 1. Until that is done, nothing can be read or dumped to make room.
func ToUpgrade(sig *api.Signal) MoverPurpose {
	return MoverPurpose{byHand: placement.ByHand(sig), usesReserve: true}
}

// toJoin is for a join, which has a page and no rows. The page must survive what its members' stripes do.
func (s *Store) toJoin() MoverPurpose { return MoverPurpose{pageCode: s.RoomForStripes().Best()} }
