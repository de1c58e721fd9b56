package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// upgrade reports on the start that has just upgraded the cluster, and compares it with the next.
func upgrade(s *site, _ []string) {
	fmt.Println("the first start took", s.startedIn.Round(time.Second/10))
	for _, n := range s.Nodes {
		for line := range bytes.Lines(must(os.ReadFile(s.LogFile(n.ID)))) {
			var logged struct {
				Migration string
				Seconds   float64
			}
			if json.Unmarshal(line, &logged) == nil && logged.Migration != "" {
				fmt.Printf("%8.1f s: %s\n", logged.Seconds, logged.Migration)
			}
		}
	}
	s.reportMemory()
	s.run("cluster", "stop")
	fmt.Println("the next start took", timed(func() { s.run("cluster", "start") }).Round(time.Second/10))
}
