package fft

// square is Lanes rows of a panel.
type square struct {
	panel *Vec
	rows  *[Lanes]int32
}
