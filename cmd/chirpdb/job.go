package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func init() { root.AddCommand(jobCommand()) }

func jobCommand() *cobra.Command {
	var wait, cancel bool
	cmd := &cobra.Command{
		Use:   "job ID",
		Short: "Show a job, wait for it, or cancel it",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			fetch := c.Job
			if cancel {
				fetch = c.Cancel
			}
			job, err := fetch(ctx, args[0])
			if err == nil && wait && !cancel {
				job, err = await(ctx, c, job)
			}
			if err != nil {
				return err
			}
			return report(job, func(w io.Writer) {
				summarise(w, job)
				listStages(w, job)
			})
		}),
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for the job to end, and fail if it does")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "stop the job, unless it has committed")
	return cmd
}

// await shows a job's progress until it ends. It fails unless the job commits.
func await(ctx context.Context, c *client.Client, job client.Job) (client.Job, error) {
	if job.Current {
		return job, nil
	}
	bar := newProgress(fmt.Sprintf("%s %s", job.Request.Op, job.Request.Input))
	defer bar.Close()
	last, err := c.Wait(ctx, job.ID, func(j client.Job) { bar.Set(int64(j.TasksDone), int64(j.Tasks)) })
	switch {
	case err == nil:
		return last, nil
	case last.State.Ended() && last.State != "":
		return last, fmt.Errorf("job %s: %w", job.ID, err)
	}
	return last, fmt.Errorf("stopped waiting (%w), but the job goes on: see `chirpdb job %s`, with --wait or --cancel", err, job.ID)
}

func summarise(w io.Writer, j client.Job) {
	if j.Current {
		for _, r := range j.Results {
			fmt.Fprintf(w, "%s@%d is current\n", r.Signal, r.Version)
		}
		return
	}
	if j.State != api.Done {
		fmt.Fprintf(w, "job %s (%s %s, by %s): %s, %d of %d tasks done\n", j.ID, j.Request.Op, j.Request.Input, j.User, j.State, j.TasksDone, j.Tasks)
		if j.TasksSaved > 0 && !j.State.Ended() {
			fmt.Fprintf(w, "%d are saved, and would outlast a restart\n", j.TasksSaved)
		}
		if j.Error != nil {
			fmt.Fprintln(w, j.Error)
		}
		return
	}
	for _, r := range j.Results {
		what := fmt.Sprintf("%d samples, from input sample %d", r.Samples, r.FirstSample)
		if j.Unlisted != nil {
			what = "a table of pulses"
		}
		fmt.Fprintf(w, "%s@%d: %s", r.Signal, r.Version, what)
		if r.LeftOutShare != j.LeftOutShare {
			fmt.Fprintf(w, ", with %.3g%% left out", 100*r.LeftOutShare)
		}
		fmt.Fprintln(w)
	}
	if j.InputSamples > 0 {
		fmt.Fprintf(w, "took the first %d samples of %s\n", j.InputSamples, j.Request.Input)
	}
	if j.LeftOut != nil {
		fmt.Fprintf(w, "left out %s\n", j.LeftOut)
	}
	describeUnlisted(w, j.Unlisted, ": ")
	fmt.Fprintf(w, "job %s: %.2f s (%.2f predicted, %.2f queued); %s, %s on %d nodes; %s on the wire; %d tasks, %d redone\n",
		j.ID, j.Seconds, j.PredictedSeconds, j.QueuedSeconds, j.Method, j.Placement, j.Nodes, sizeText(j.WireBytes), j.Tasks, j.TasksRedone)
}

func listStages(w io.Writer, j client.Job) {
	if j.Holdup != nil {
		fmt.Fprintln(w, "held up by", j.Holdup)
	}
	if j.CoreSeconds.Total() > 0 {
		fmt.Fprintln(w, "cores:", j.CoreSeconds)
	}
	if len(j.Stages) > 0 {
		fmt.Fprintln(w, "\nSTAGE\tTASKS\tNODES\tSECONDS\tPREDICTED\tWIRE")
	}
	for _, s := range j.Stages {
		fmt.Fprintf(w, "%s\t%d/%d\t%d\t%.3f\t%.3f\t%s\n", s.Name, s.TasksDone, s.Tasks, s.Nodes, s.Seconds, s.PredictedSeconds, sizeText(s.WireBytes))
	}
}
