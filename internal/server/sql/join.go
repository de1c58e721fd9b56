package sql

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// join takes MEMBER, ... INTO NAME. A query in parentheses stands for any number of members.
func (p *parser) join() *Statement {
	var members []subject
	p.List(func() { members = append(members, p.namesOnly(p.subject(p.signalName))) })
	p.Expect("into")
	name := p.signalName()
	return p.change("JOIN", "versions", func(ctx context.Context, params []any) (string, error) {
		request := api.JoinRequest{Name: name(params)}
		for _, some := range members {
			rows, err := p.rowsOf(ctx, some, params)
			if err != nil {
				return "", err
			}
			for _, row := range rows[:min(len(rows), api.MaxMembers+1-len(request.Members))] { // one too many is enough for the refusal
				request.Members = append(request.Members, row.name)
			}
		}
		made, err := p.Store.Join(ctx, p.caller, request)
		return "the join is " + made.String(), err
	})
}

// amend takes the options of ALTER SIGNAL NAME AMEND (...).
func (p *parser) amend(name term) *Statement {
	fields := func(r *api.AmendRequest) options {
		return options{"freq": (*nonZero)(&r.FreqMHz), "bw": (*nonZero)(&r.BWMHz), "sample_rate": (*nonZero)(&r.Rate), "start": (*instant)(&r.Start), "header": headerKeys(r.Header)}
	}
	set := p.optionList(fields(new(api.AmendRequest)))
	return p.change("ALTER SIGNAL", "versions", func(ctx context.Context, params []any) (string, error) {
		request := api.AmendRequest{Signal: name(params), Header: map[string]string{}}
		set(params, fields(&request))
		made, err := p.Store.Amend(ctx, p.caller, request)
		return "the amended version is " + made.String(), err
	})
}
