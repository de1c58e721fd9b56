package format

import (
	"strings"
)

// This file settles what a GUPPI recording's codes mean. There are two conventions, and no card tells them apart.

// chooseCodes takes the convention that the user states, or else the one that the header or the samples show.
func (g *guppiReader) chooseCodes(first guppiBlock) error {
	f, coding, layout := g.header, &g.Meta.Coding, strings.ToLower(g.overrides.Layout)
	encoding, fromVDIF := strings.ToUpper(f.values["ENCODING"]), f.values["PKTFMT"] == "VDIF"
	switch {
	case layout != "" && layout != "dspsr" && layout != "breakthrough":
		return first.errorf("there is no GUPPI layout %q; give --layout breakthrough or --layout dspsr", layout)
	case coding.Bits == 32:
		return nil
	case coding.Bits >= 8 && f.has("ENCODING"):
		if g.offsetBinary = strings.HasPrefix(encoding, "OFFSET"); !g.offsetBinary && !strings.HasPrefix(encoding, "TWOS") {
			return first.errorf("ENCODING %s cannot be read; give %s", encoding, g.codingOption())
		}
	case layout != "":
		g.offsetBinary = layout == "dspsr" && (coding.Bits < 8 || fromVDIF)
	case coding.Bits == 2:
		// Only DSPSR's recorders write real samples, and only Breakthrough Listen cuts 8-bit packets down to 2 bits.
		if g.offsetBinary = !coding.Complex; coding.Complex && (fromVDIF || g.packets == 0 || g.packets != 4*g.claimedRise()) {
			return first.errorf("2-bit GUPPI has two conventions, and nothing shows which this is; give %s", g.codingOption())
		}
	default:
		if err := g.surveyCodes(fromVDIF); err != nil {
			return err
		}
	}
	switch {
	case coding.Bits == 2 && g.offsetBinary:
		coding.Levels = twoBitLevels
	case coding.Bits == 2:
		coding.Levels, g.recode = []float32{3.335875, 1, -1, -3.335875}, reversePairs
	case g.offsetBinary && fromVDIF && coding.Bits >= 8:
		g.recode = fromOffsetKeepingZero(coding.Bits)
	case g.offsetBinary:
		g.recode = fromOffsetBinary(coding.Bits)
	case coding.Bits == 4:
		g.recode = swapNibbles
	}
	return nil
}

// surveyCodes chooses a coding of 4 bits or more. Where the format has a usual one the
// samples need only not contradict it, and elsewhere they must show one.
func (g *guppiReader) surveyCodes(fromVDIF bool) error {
	coding := g.Meta.Coding
	g.survey = &codeSurvey{bits: coding.Bits}
	if err := g.surveyBlocks(g.blocks); err != nil {
		return err
	}
	switch look := g.survey.look(); {
	case fromVDIF && !coding.Complex:
		g.offsetBinary = true
	case !fromVDIF && coding.Bits >= 8:
	case look.offset == look.twos:
		return g.inputs[0].errorf("these %d-bit samples may be offset binary or two's complement, and do not show which; give %s", coding.Bits, g.codingOption())
	default:
		g.offsetBinary = look.offset
	}
	return g.checkCodes()
}

func (g *guppiReader) surveyBlocks(blocks []placedBlock) error {
	var extents []extent
	for _, b := range blocks {
		extents = append(extents, extent{b.input, b.offset, b.offset + g.blockBytes})
	}
	return g.survey.take(extents)
}

// checkCodes refuses samples that contradict the coding that was chosen for them.
func (g *guppiReader) checkCodes() error {
	switch look := g.survey.look(); {
	case look.offset && !g.offsetBinary:
		return g.inputs[0].errorf("some samples look like offset binary, and the header does not say; give %s", g.codingOption())
	case look.twos && g.offsetBinary:
		return g.inputs[0].errorf("some samples look like two's complement, and the header does not say; give %s", g.codingOption())
	}
	return nil
}

func (g *guppiReader) codingOption() string {
	if g.bits < 8 {
		return "--layout breakthrough or --layout dspsr"
	}
	return "--header ENCODING=OFFSETBINARY, or ENCODING=TWOSCOMPLEMENT"
}
