package sql

import (
	"context"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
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
	fields := func(r *api.AmendRequest, header *[]string) options {
		return options{"freq": &r.FreqMHz, "bw": &r.BWMHz, "sample_rate": &r.Rate, "start": (*instant)(&r.Start), "header": header}
	}
	set := p.optionList(fields(new(api.AmendRequest), new([]string)))
	return p.change("ALTER SIGNAL", "versions", func(ctx context.Context, params []any) (string, error) {
		request := api.AmendRequest{Signal: name(params), Header: map[string]string{}}
		var header []string
		set(params, fields(&request, &header))
		for _, item := range header {
			key, value, ok := strings.Cut(item, "=")
			if !ok {
				return "", errs.Invalid.Errorf("write the header's %.40q as KEY=VALUE", item)
			}
			request.Header[strings.TrimSpace(key)] = strings.TrimSpace(value)
		}
		made, err := p.Store.Amend(ctx, p.caller, request)
		return "the amended version is " + made.String(), err
	})
}
