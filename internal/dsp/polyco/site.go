package polyco

import (
	"slices"
	"strings"
)

// barycentre is the site of a polyco that predicts no telescope's arrival times.
const barycentre = "barycentre"

// sites lists each observatory's name, then TEMPO's codes for it, tempo2's, and
// other names that recordings use. The two give 6, k and y to different sites, and
// these are read as in TEMPO, whose format this is.
var sites = [][]string{
	{barycentre, "@", "bat", "ssb", "bary", "barycenter", "stl_bat"},
	{"geocentre", "0", "coe", "geo", "geocenter"},
	{"gbt", "1", "gb", "greenbank"},
	{"arecibo", "3", "ao", "arecebo"},
	{"hobart", "4", "ho", "hob"},
	{"vla", "6", "c", "vl", "jvla"},
	{"parkes", "7", "pk", "pks", "murriyang"},
	{"jodrell", "8", "q", "jb", "jbo", "lovell", "jbafb", "jboafb", "jbdfb", "jbodfb", "jbroach", "jboroach", "jodrellbank"},
	{"gb140", "a", "10"},
	{"molonglo", "e", "14", "mo", "most"},
	{"nancay", "f", "w", "15", "nc", "ncy", "nrt", "ncyobs", "nuppi"},
	{"effelsberg", "g", "16", "ef", "eff", "effix", "effelsberg_asterix"},
	{"wsrt", "i", "18", "ws", "we", "westerbork"},
	{"fast", "k", "20", "fa"},
	{"meerkat", "m", "22", "mk"},
	{"gmrt", "r", "27", "gm", "ugmrt"},
	{"lofar", "t", "29", "lf"},
	{"mwa", "u", "30", "mw"},
	{"lwa1", "x", "33", "lw"},
	{"chime", "y", "34", "ch"},
	{"srt", "z", "35", "sr"},
	{"atca", "2", "narrabri"},
	{"nanshan", "ns", "uao"},
	{"tidbinbilla", "tid43", "dss_43"},
	{"goldstone", "gs"},
	{"hartebeesthoek", "hart"},
	{"lwa-sv", "lwasv", "lwa_sv"},
	{"nenufar"},
	{"shao"},
	{"ata"},
	{"kat-7", "kat7", "k7"},
	{"ooty", "ort"},
}

// siteNamed returns the usual name of an observatory. An unknown one keeps the
// name that it was given, in lower case.
func siteNamed(name string) (usual string, known bool) {
	name = strings.ToLower(strings.ReplaceAll(name, " ", ""))
	for _, names := range sites {
		if slices.Contains(names, name) {
			return names[0], true
		}
	}
	return name, false
}
