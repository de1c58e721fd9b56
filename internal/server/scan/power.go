package scan

import (
	"context"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/table"
)

// windowValues bounds the answers that are asked for at once. A longer result
// comes window by window, so a LIMIT ends the scan.
const windowValues = 1 << 20

// Bin is the power in some consecutive samples.
type Bin struct {
	From, To int64
	// Power has, for each channel, the mean over the samples of the sum over
	// polarisations. It is valid until the next bin.
	Power []float64
}

// Bins yields the power of samples [from, to) in bins of width samples. Only
// the last may be shorter.
func (s *Scanner) Bins(ctx context.Context, snap *table.Snapshot, from, to, width int64) iter.Seq2[Bin, error] {
	return func(yield func(Bin, error) bool) {
		channels := int64(snap.NChan)
		for from < to {
			tasks, end := window(snap, from, to, width)
			sums := make([]float64, (end-from+width-1)/width*channels)
			err := s.run(ctx, snap, tasks, func(t task, answer []float64) {
				bins := t.bins()
				for i := range t.Box.Streams {
					if stream := t.Box.Stream + i; stream%snap.NPol < snap.PowerPols() {
						for j, bin := range bins {
							sums[bin*channels+int64(stream/snap.NPol)] += answer[i*len(bins)+j]
						}
					}
				}
			})
			if err != nil {
				yield(Bin{}, err)
				return
			}
			for power := range slices.Chunk(sums, snap.NChan) {
				bin := Bin{from, min(from+width, end), power}
				for c := range power {
					power[c] /= float64(bin.To - bin.From)
				}
				if from = bin.To; !yield(bin, nil) {
					return
				}
			}
		}
	}
}

// window returns the tasks of as many bins as fit in windowValues, and their end.
func window(snap *table.Snapshot, from, to, width int64) (tasks []task, end int64) {
	for bins := min(windowValues/int64(snap.Streams()), (to-from)/width+1); ; bins /= 2 {
		end = min(to, from+max(bins, 1)*width)
		tasks = tasksOf(snap, from, end, task{Origin: from, Width: width})
		values := 0
		for _, t := range tasks { // interleaved pieces each have a share of a bin
			if values += t.answerLen(); values > 4*windowValues {
				break
			}
		}
		if bins <= 1 || values <= 4*windowValues {
			return tasks, end
		}
	}
}

// bins lists the bins in which the task's box has samples.
func (t task) bins() (bins []int64) {
	for rest := t.Box; rest.Len() > 0; {
		bin := (rest.Sample(0) - t.Origin) / t.Width
		bins, rest = append(bins, bin), rest.Clip(t.Origin+(bin+1)*t.Width, rest.To)
	}
	return bins
}

// addPower adds one stream of a part of a task to the sums of the task's bins.
func addPower[T plain](sums []float64, bins []int64, t task, part signal.Box, row []T, m signal.Meta) {
	i, _ := slices.BinarySearch(bins, (part.Sample(0)-t.Origin)/t.Width)
	per, isPower := m.Coding.Values(), m.Kind.Detected()
	for at := int64(0); at < int64(len(row)); i++ {
		end := per * part.Index(t.Origin+(bins[i]+1)*t.Width)
		if isPower {
			sums[i] += sum(row[at:end])
		} else {
			sums[i] += squares(row[at:end])
		}
		at = end
	}
}

func sum[T plain](values []T) (total float64) {
	for _, v := range values {
		total += float64(v)
	}
	return total
}

// squares keeps four sums, to keep the adder busy.
func squares[T plain](values []T) float64 {
	var s0, s1, s2, s3 float64
	for ; len(values) >= 4; values = values[4:] {
		a, b, c, d := float64(values[0]), float64(values[1]), float64(values[2]), float64(values[3])
		s0, s1, s2, s3 = s0+a*a, s1+b*b, s2+c*c, s3+d*d
	}
	for _, v := range values {
		s0 += float64(v) * float64(v)
	}
	return s0 + s1 + s2 + s3
}
