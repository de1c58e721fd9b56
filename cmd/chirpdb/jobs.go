package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	var filter client.JobFilter
	var wait, cancel bool
	cmd := &cobra.Command{
		Use:   "jobs",
		Short: "List jobs, the newest first, or wait for or cancel those of a label",
		Args:  cobra.NoArgs,
		RunE: connected(func(ctx context.Context, c *client.Client, _ []string) error {
			if filter.Label != "" {
				filter.User = cmp.Or(filter.User, c.User())
			} else if wait || cancel {
				return errs.Invalid.Errorf("say which jobs: give --label, or for one job use `chirpdb job ID`")
			}
			jobs, err := c.Jobs(ctx, filter)
			switch {
			case err != nil:
				return err
			case (wait || cancel) && len(jobs) == 0 && !filter.Active:
				return errs.NotFound.Errorf("%s has no jobs with the label %q", filter.User, filter.Label)
			case wait:
				return awaitAll(ctx, c, api.SetOf(jobs), nil)
			case cancel:
				if jobs, err = cancelAll(ctx, c, filter, jobs); err != nil {
					return err
				}
			}
			return reportJobs(api.SetOf(jobs))
		}),
	}
	f := cmd.Flags()
	f.StringVar(&filter.User, "user", "", "only this user's")
	f.Var((*nonEmpty)(&filter.Label), "label", "only those with this `label`, which are your own unless --user is given")
	f.BoolVar(&filter.Active, "active", false, "only those queued or running")
	f.IntVar(&filter.Limit, "limit", 0, "the most to list (default: every unfinished job, and 100 ended ones or all of a label)")
	f.BoolVar(&wait, "wait", false, "wait for a label's jobs to end, and fail if any does")
	f.BoolVar(&cancel, "cancel", false, "stop those of a label's jobs that have not committed")
	cmd.MarkFlagsMutuallyExclusive("wait", "cancel")
	root.AddCommand(cmd)
}

// cancelAll starts with the newest job, so that none starts in the place of one that was stopped.
// It looks again until there are none, since their submission may have been going on. That stops
// only when it finds a job cancelled, so the newest is cancelled even if it has ended.
func cancelAll(ctx context.Context, c *client.Client, filter client.JobFilter, jobs []client.Job) (_ []client.Job, err error) {
	for told := ""; err == nil && len(jobs) > 0 && (jobs[0].ID != told || api.CountJobs(jobs) != (api.JobCounts{})); {
		told = jobs[0].ID
		for _, job := range jobs {
			if !job.State.Ended() || job.ID == told {
				if _, err := c.Cancel(ctx, job.ID); err != nil {
					return nil, err
				}
			}
		}
		jobs, err = c.Jobs(ctx, filter)
	}
	return jobs, err
}

// awaitAll waits for jobs of one label, and lists them. It fails if any did, or if others were refused.
func awaitAll(ctx context.Context, c *client.Client, set api.JobList, refused client.Failures) error {
	jobs := set.Jobs
	bar, failures := newProgress(fmt.Sprintf("%d jobs", len(jobs))), slices.Clone(refused)
	defer bar.Close()
	for i, job := range jobs {
		if !job.State.Ended() {
			var err error
			if jobs[i], err = c.Wait(ctx, job.ID, nil); jobs[i].State == "" {
				return fmt.Errorf("stopped waiting (%w), but the jobs go on: %s", err, seeLabel(job.Request.Label))
			}
		}
		if err := jobs[i].Err(); err != nil {
			failures = append(failures, fmt.Errorf("%s (job %s): %w", job.Request.Input, job.ID, err))
		}
		bar.Set(int64(i+1), int64(len(jobs)))
	}
	bar.Close()
	return cmp.Or(reportJobs(set), failures.Of(len(jobs)+len(refused)))
}

func seeLabel(label string) string {
	return fmt.Sprintf("see `chirpdb jobs --label %s`, with --wait or --cancel", label)
}

func reportJobs(set api.JobList) error {
	return report(set, func(w io.Writer) {
		if len(set.Current) > 0 {
			if fmt.Fprintln(w, countText(len(set.Current), "result is current", "results are current")); len(set.Jobs) == 0 {
				return
			}
		}
		fmt.Fprintln(w, "JOB\tUSER\tSUBMITTED\tSTATE\tTASKS\tSECONDS\tWHAT\tDM\tOUTPUT\tINTO\tLABEL")
		for _, j := range set.Jobs {
			dm, into := cmp.Or(j.Request.DMText(), "-"), j.Signal
			if dms := j.Request.DMs; len(dms) > 3 {
				dm = fmt.Sprintf("%g,...,%g", dms[0], dms[len(dms)-1])
			}
			if len(j.Results) > 1 {
				into += fmt.Sprintf(" and %d more", len(j.Results)-1)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d/%d\t%.2f\t%s %s\t%s\t%s\t%s\t%s\n", j.ID, j.User, timeText(j.Submitted), j.State, j.TasksDone, j.Tasks,
				j.Seconds, j.Request.Op, j.Request.Input, dm, j.Request.Canonical().Output, into, cmp.Or(j.Request.Label, "-"))
		}
	})
}
