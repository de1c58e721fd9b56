package scan

import (
	"context"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

// windowValues bounds the answers that are asked for at once. A longer result
// comes window by window, so a LIMIT ends the scan.
const windowValues = 1 << 20

// Bin is the power in some consecutive samples.
type Bin struct {
	From, To int64
	// Power has, for each channel, the sum over polarisations of the mean over
	// valid samples, and Weight the mean weight. They are good until the next bin.
	Power, Weight []float64
}

// Bins yields the power of samples [from, to) in bins of width samples. Only
// the last may be shorter.
func (s *Scanner) Bins(ctx context.Context, snap *read.Snapshot, from, to, width int64) iter.Seq2[Bin, error] {
	return func(yield func(Bin, error) bool) {
		// A bin has a sum of power and one of weights for each polarisation of each channel.
		pols := snap.PowerPols()
		each := int64(2 * snap.NChan * pols)
		bin := Bin{Power: make([]float64, snap.NChan), Weight: make([]float64, snap.NChan)}
		for from < to {
			tasks, end, err := window(ctx, snap, from, to, width)
			if err != nil {
				yield(Bin{}, err)
				return
			}
			sums := make([]float64, (end-from+width-1)/width*each)
			err = s.run(ctx, snap, tasks, func(t task, answer []float64) {
				bins := t.bins()
				for i := range t.Box.Streams {
					if stream := t.Box.Stream + i; stream%snap.NPol < pols {
						for j, bin := range bins {
							sum, part := sums[bin*each+int64(2*(stream/snap.NPol*pols+stream%snap.NPol)):], answer[2*(i*len(bins)+j):]
							sum[0], sum[1] = sum[0]+part[0], sum[1]+part[1]
						}
					}
				}
			})
			if err != nil {
				yield(Bin{}, err)
				return
			}
			for sums := range slices.Chunk(sums, int(each)) {
				bin.From, bin.To = from, min(from+width, end)
				for c := range bin.Power {
					bin.Power[c], bin.Weight[c] = channelPower(sums[2*c*pols:][:2*pols], bin.To-bin.From)
				}
				if from = bin.To; !yield(bin, nil) {
					return
				}
			}
		}
	}
}

// window returns the tasks of as many bins as fit in windowValues, and their end.
func window(ctx context.Context, snap *read.Snapshot, from, to, width int64) (tasks []task, end int64, err error) {
	for bins := min(windowValues/int64(snap.Streams()), (to-from)/width+1); ; bins /= 2 {
		end = min(to, from+max(bins, 1)*width)
		if tasks, err = tasksOf(ctx, snap, from, end, task{Origin: from, Width: width}); err != nil {
			return nil, 0, err
		}
		values := 0
		for _, t := range tasks { // interleaved pieces each have a share of a bin
			if values += t.answerLen(); values > 8*windowValues {
				break
			}
		}
		if bins <= 1 || values <= 8*windowValues {
			return tasks, end, nil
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

// addPower adds one stream of a part of a task to the sums of the task's bins: of
// power, and of weights. Those are nil if they are all 1.
func addPower[T plain](sums []float64, bins []int64, t task, part signal.Box, row []T, weights []float32, m signal.Meta) {
	i, _ := slices.BinarySearch(bins, (part.Sample(0)-t.Origin)/t.Width)
	per, isPower := m.Coding.Values(), m.Kind.Detected()
	for at := int64(0); at < int64(len(row)); i++ {
		end := per * part.Index(t.Origin+(bins[i]+1)*t.Width)
		power, weight := 0.0, float64((end-at)/per)
		switch {
		case weights != nil:
			power, weight = validPower(row[at:end], weights[at/per:end/per], m)
		case isPower:
			power = sum(row[at:end])
		default:
			power = squares(row[at:end])
		}
		sums[2*i], sums[2*i+1] = sums[2*i]+power, sums[2*i+1]+weight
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
