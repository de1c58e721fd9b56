package fft

// square is Lanes rows of a panel.
type square struct {
	panel *Vec
	rows  *[Lanes]int32
}

// transpose sets lane j of dst[i] to lane i of src[j]. They must not overlap.
func transpose(dst, src *[Lanes]Vec) {
	transposeRows(square{&dst[0], &inOrder}, square{&src[0], &inOrder})
}
