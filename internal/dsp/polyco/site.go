package polyco

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// barycentre is the site of a polyco that predicts no telescope's arrival times.
const barycentre = "barycentre"

// observatory has a site's usual name, the names that tempo2 takes for it, and others that
// TEMPO or recordings use. Some of tempo2's also choose a recorder's clock. The two give
// 6, k and y to different sites, and these are read as in TEMPO, whose format a polyco is.
type observatory struct {
	usual, tempo2, others string
	presto                string // the name by which PRESTO knows its place, if it does
	sigproc               int32  // its telescope_id, or 0
}

var observatories = append(lofarStations(), []observatory{
	{barycentre, "@ bat stl_bat", "ssb bary barycenter", "", 0},
	{"geocentre", "coe", "0 geo geocenter", "Geocenter", 0},
	{"gbt", "gbt 1 gb", "greenbank green_bank", "GBT", 6},
	{"arecibo", "arecibo 3 ao arecebo", "arecibo305m", "Arecibo", 1},
	{"hobart", "hobart hob", "4 ho", "", 0},
	{"vla", "vla c", "6 vl jvla evla", "VLA", 12},
	{"parkes", "parkes 7 pks", "pk murriyang", "Parkes", 4},
	{"jodrell", "jodrell 8 q jb jbafb jboafb jbdfb jbodfb jbroach jboroach", "jbo lovell jodrellbank jodrell_bank", "Jodrell", 5},
	{"gb140", "gb140", "a 10 g1 gb43m gb140ft", "GB43m", 0},
	{"molonglo", "mo most", "e 14 utmost", "", 0},
	{"nancay", "nancay f w ncy ncyobs nuppi", "15 nc nrt nançay", "Nancay", 3},
	{"effelsberg", "effelsberg g eff effix effelsberg_asterix", "16 ef", "Effelsberg", 8},
	{"wsrt", "wsrt i", "18 ws we westerbork wt", "WSRT", 0},
	{"fast", "fast", "k 20 fa", "FAST", 21},
	{"meerkat", "meerkat m", "22 mk", "MeerKAT", 64},
	{"gmrt", "gmrt r", "27 gm ugmrt", "GMRT", 7},
	{"lofar", "lofar t", "29 lf", "LOFAR", 11},
	{"mwa", "mwa", "u 30 mw", "MWA", 30},
	{"lwa1", "lwa1 x", "33 lw lwa", "LWA", 0},
	{"chime", "chime", "y 34 ch", "CHIME", 20},
	{"srt", "srt z", "35 sr", "SRT", 10},
	{"atca", "atca 2 narrabri", "", "", 0},
	{"nanshan", "nanshan ns uao", "", "", 0},
	{"tidbinbilla", "tid43 dss_43", "", "", 0},
	{"goldstone", "goldstone gs", "", "", 0},
	{"hartebeesthoek", "hartebeesthoek hart", "", "", 0},
	{"lwa-sv", "lwasv lwa_sv", "ls", "", 0},
	{"nenufar", "nenufar", "", "", 0},
	{"shao", "shao", "sh", "", 0},
	{"ata", "ata", "", "ATA", 9},
	{"kat-7", "kat-7 k7", "kat7", "K7", 65},
	{"ooty", "ooty", "ort", "", 2},
	{"jodrell-mk2", "jb_mkii h jbmk2 jb_mkii_rch jbmk2roach jb_mkii_dfb jbmk2dfb", "j2", "", 0},
	{"jodrell-mk3", "mkiii jbmk3", "", "", 0},
	{"jodrell-42ft", "jb_42ft jb42", "", "", 0},
	{"gb20", "nrao20 gb20", "", "NRAO20", 0},
	{"utr-2", "utr-2 utr2", "", "", 0},
	{"warkworth", "warkworth_30m wark30m", "", "", 0},
}...)

// lofarStations returns the stations that observe by themselves. Each has a field of low-band antennas and one of high-band.
func lofarStations() (stations []observatory) {
	for name, code := range map[string]string{
		"de601": "ef", "de602": "uw", "de603": "tb", "de604": "po", "de605": "ju", "fr606": "fr", "se607": "on", "uk608": "uk",
		"de609": "nd", "fi609": "fi", "pl610": "bo", "pl611": "la", "pl612": "ba", "ie613": "ie", "lv614": "ir",
	} {
		o := observatory{usual: name}
		for _, field := range []string{"", "hba", "lba", "lbh"} {
			o.tempo2 += name + field + " " + code + "lfr" + field + " "
		}
		stations = append(stations, o)
	}
	return stations
}

func (o observatory) names() []string {
	return strings.Fields(o.tempo2 + " " + o.others + " " + o.usual)
}

// observatoryNamed finds an observatory by any of its names. An unknown one has only the
// name that it was given, in lower case.
func observatoryNamed(name string) (_ observatory, known bool) {
	name = strings.ToLower(strings.ReplaceAll(name, " ", ""))
	for _, o := range observatories {
		if slices.Contains(o.names(), name) {
			return o, true
		}
	}
	return observatory{usual: name}, false
}

func usualName(site string) string {
	o, _ := observatoryNamed(site)
	return o.usual
}

// SameSite reports whether two names are those of one observatory.
func SameSite(a, b string) bool { return usualName(a) == usualName(b) }

// Tempo2Site returns the name by which tempo2 and PSRCHIVE know a site: the same, where that will do.
func Tempo2Site(name string) string {
	o, known := observatoryNamed(name)
	if names := strings.Fields(o.tempo2); known && !slices.Contains(names, strings.ToLower(name)) {
		return names[0]
	}
	return name
}

// SearchSite is a site as the programs that search for pulsars know it.
type SearchSite struct {
	PRESTO      string // its name, or "" if PRESTO does not know its place
	SIGPROC     int32  // its telescope_id, or 0 if it has none
	Barycentric bool
}

// SearchSiteNamed finds a site by any of its names.
func SearchSiteNamed(name string) SearchSite {
	o, _ := observatoryNamed(name)
	return SearchSite{o.presto, o.sigproc, o.usual == barycentre}
}

// TempoCode returns a site's code of one character, or the name if it has none.
func TempoCode(name string) string {
	o, _ := observatoryNamed(name)
	for _, code := range o.names() {
		if len(name) > 1 && len(code) == 1 {
			return code
		}
	}
	return name
}

var siteWord = regexp.MustCompile(`^[\w@][\w@.+-]{0,31}$`)

// checkSite refuses a name that can't be one word of tempo2's arguments.
func checkSite(name string) error {
	if !siteWord.MatchString(name) {
		return errs.Invalid.Errorf("an ephemeris needs the telescope's place, and %.40q is no site's name: give tempo2's name for it with --site", name)
	}
	return nil
}
