package service

import (
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/archive"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// keysOfDraft guesses the keys that draft will read, from a request that has yet to be checked.
func (s *Service) keysOfDraft(user string, request api.JobRequest) []string {
	input, err := signal.ParseRef(request.Input)
	if err != nil {
		return nil
	}
	signals := inputNames(request)
	if args := request.Canonical(); len(args.DMs) <= version.MostGuessed {
		for i := range max(1, len(args.DMs)) {
			signals = append(signals, resultName(request.Into, input.Name, args, i, user))
		}
	}
	return append(s.Store.KeysOfJob(user, signals...), usesKey(s.Store.Likely(input)), archive.BucketOf(user, request.Key))
}

func resultName(into, input string, args recipe.Args, i int, user string) string {
	return recipe.Target(strings.ReplaceAll(into, api.InputName, input), input, args, i, user, nil)
}
