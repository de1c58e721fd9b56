package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/kestrel-ridge/chirpdb/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Open(os.Getenv("CHIRPDB_CLUSTER"))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	recording, err := client.OpenRecording([]string{"scan3.dada"}, client.Overrides{})
	if err != nil {
		log.Fatal(err)
	}
	defer recording.Close()
	if _, err := c.Ingest(ctx, "B1937+21", client.FromRecording(recording), client.IngestOptions{}); err != nil {
		log.Fatal(err)
	}

	job, err := c.Run(ctx, client.JobRequest{
		Input: "B1937+21",
		Args:  client.Args{Op: client.Dedisperse, DMs: []float64{71.02}},
	}, nil)
	if err != nil {
		log.Fatal(err)
	}

	result, err := c.Info(ctx, fmt.Sprintf("%s@%d", job.Signal, job.Version))
	if err != nil {
		log.Fatal(err)
	}
	box := result.Range(0, 1000)
	samples := make([]byte, result.BoxBytes(box))
	if err := c.Read(ctx, result.Signal, box, samples); err != nil {
		log.Fatal(err)
	}
}
