package signal

// Sample is the inverse of Index: it returns the number of the sample that has
// index selected ones before it.
func (b Box) Sample(index int64) int64 {
	if b.Stride == 0 {
		return b.From + index
	}
	period, within := b.locate(b.From)
	index += min(within, b.Run)
	return b.Offset + (period+index/b.Run)*b.Stride + index%b.Run
}
