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
type observatory struct{ usual, tempo2, others string }

var observatories = append(lofarStations(), []observatory{
	{barycentre, "@ bat stl_bat", "ssb bary barycenter"},
	{"geocentre", "coe", "0 geo geocenter"},
	{"gbt", "gbt 1 gb", "greenbank"},
	{"arecibo", "arecibo 3 ao arecebo", ""},
	{"hobart", "hobart hob", "4 ho"},
	{"vla", "vla c", "6 vl jvla"},
	{"parkes", "parkes 7 pks", "pk murriyang"},
	{"jodrell", "jodrell 8 q jb jbafb jboafb jbdfb jbodfb jbroach jboroach", "jbo lovell jodrellbank"},
	{"gb140", "gb140", "a 10"},
	{"molonglo", "mo most", "e 14"},
	{"nancay", "nancay f w ncy ncyobs nuppi", "15 nc nrt"},
	{"effelsberg", "effelsberg g eff effix effelsberg_asterix", "16 ef"},
	{"wsrt", "wsrt i", "18 ws we westerbork"},
	{"fast", "fast", "k 20 fa"},
	{"meerkat", "meerkat m", "22 mk"},
	{"gmrt", "gmrt r", "27 gm ugmrt"},
	{"lofar", "lofar t", "29 lf"},
	{"mwa", "mwa", "u 30 mw"},
	{"lwa1", "lwa1 x", "33 lw"},
	{"chime", "chime", "y 34 ch"},
	{"srt", "srt z", "35 sr"},
	{"atca", "atca 2 narrabri", ""},
	{"nanshan", "nanshan ns uao", ""},
	{"tidbinbilla", "tid43 dss_43", ""},
	{"goldstone", "goldstone gs", ""},
	{"hartebeesthoek", "hartebeesthoek hart", ""},
	{"lwa-sv", "lwasv lwa_sv", ""},
	{"nenufar", "nenufar", ""},
	{"shao", "shao", ""},
	{"ata", "ata", ""},
	{"kat-7", "kat-7 k7", "kat7"},
	{"ooty", "ooty", "ort"},
	{"jodrell-mk2", "jb_mkii h jbmk2 jb_mkii_rch jbmk2roach jb_mkii_dfb jbmk2dfb", "j2"},
	{"jodrell-mk3", "mkiii jbmk3", ""},
	{"jodrell-42ft", "jb_42ft jb42", ""},
	{"gb20", "nrao20 gb20", ""},
	{"utr-2", "utr-2 utr2", ""},
	{"warkworth", "warkworth_30m wark30m", ""},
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
