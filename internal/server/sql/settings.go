package sql

import (
	"context"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// Settings are those that a session starts with, and tells its client.
var Settings = map[string]string{
	"server_version": serverVersion, "server_encoding": "UTF8", "client_encoding": "UTF8", "DateStyle": "ISO, MDY",
	"IntervalStyle": "postgres", "TimeZone": "UTC", "integer_datetimes": "on", "standard_conforming_strings": "on",
	"default_transaction_read_only": "off", "in_hot_standby": "off", // by which libpq chooses among several hosts
}

// changeable are the other settings, with their defaults.
var changeable = map[string]string{"statement_timeout": "0", "application_name": "", "extra_float_digits": "1"}

// unreported are the rest, which a client must ask for.
var unreported = map[string]string{
	"transaction_isolation": "read committed", "default_transaction_isolation": "read committed", readOnlySetting: "off",
	"search_path": "public", "server_version_num": serverVersionNumber,
}

// readOnlySetting is on in a read-only transaction. JDBC and pgx choose among several hosts by it.
const readOnlySetting = "transaction_read_only"

func defaultOf(name string) string {
	for _, known := range []map[string]string{Settings, changeable, unreported} {
		for key, value := range known {
			if strings.EqualFold(key, name) {
				return value
			}
		}
	}
	pg.NoObject.Raise("unrecognized configuration parameter %.40q", name)
	return ""
}

// Set changes a setting. Most have one value, and may only be set to that.
func (s *Session) Set(name, value string) (err error) {
	defer pg.Catch(&err)
	fixed := defaultOf(name)
	_, free := changeable[name]
	plain := strings.NewReplacer("-", "", " ", "", ",MDY", "", ", MDY", "")
	switch {
	case name == readOnlySetting:
		readOnly := pg.Bool.Parse(value).(bool)
		if s.block.readOnly && !readOnly {
			return pg.InTransaction.Errorf("a read-only transaction stays so: end it, and begin another")
		}
		s.block.readOnly = readOnly
		return nil
	case name == "statement_timeout":
		text := value
		if strings.Trim(text, "0123456789.") == "" {
			text += "ms"
		}
		micros := pg.Interval.Parse(text).(int64)
		pg.Interval.CheckRange(micros >= 0 && micros < 365*pg.Day)
		s.timeout = time.Duration(micros) * time.Microsecond
	case name == "extra_float_digits" && pg.Int4.Parse(value).(int64) < 1,
		!free && !strings.EqualFold(plain.Replace(value), plain.Replace(fixed)):
		return pg.Unsupported.Errorf("%s is always %q", name, fixed)
	case !free:
		return nil
	}
	s.settings[name] = value
	return nil
}

// Configure applies a setting that was given on connecting.
func (s *Session) Configure(name, value string) error {
	if name == readOnlySetting { // which would end with the first transaction
		name = "default_" + name
	}
	s.initial[name] = value
	return s.Set(name, value)
}

// restore gives a setting the value with which the session began.
func (s *Session) restore(name string) error {
	value, given := s.initial[name]
	if !given {
		value = defaultOf(name)
	}
	return s.Set(name, value)
}

func (p *parser) settingName() string {
	switch {
	case p.Accept("time", "zone"):
		return "timezone"
	case p.Accept("transaction", "isolation", "level"):
		return "transaction_isolation"
	}
	return strings.ToLower(p.Name())
}

func (p *parser) set() *Statement {
	name := ""
	if p.Accept("session", "characteristics", "as", "transaction") {
		name = "default_" + readOnlySetting
	} else if p.Accept("session"); p.Accept("transaction") {
		name = readOnlySetting
	}
	if name != "" {
		readOnly := p.transactionModes()
		return command("SET", func(context.Context) error {
			if readOnly == "" {
				return nil
			}
			return p.Set(name, readOnly)
		})
	}
	name = p.settingName()
	p.OneOf("=", "to")
	if p.Accept("default") {
		return command("SET", func(context.Context) error { return p.restore(name) })
	}
	var words []string
	for p.Peek(0).Kind != pg.End {
		words = append(words, p.Next().Text)
	}
	return command("SET", func(context.Context) error { return p.Set(name, strings.Join(words, "")) })
}

func (p *parser) reset(tag string) *Statement {
	if p.Accept("all") {
		return command(tag, func(context.Context) error {
			for name := range changeable {
				if err := p.restore(name); err != nil {
					return err
				}
			}
			if tag == "RESET" {
				return nil
			}
			return p.client.Deallocate("")
		})
	}
	name := p.settingName()
	return command(tag, func(context.Context) error { return p.restore(name) })
}

func (p *parser) show() *Statement {
	name := p.settingName()
	return p.action("SHOW", []pg.Column{{Name: name, Type: pg.Text}}, func(_ context.Context, _ []any, emit emitter) error {
		value, ok := p.settings[name]
		if name == readOnlySetting && p.block.readOnly {
			value = "on"
		} else if !ok {
			value = defaultOf(name)
		}
		emit(value)
		return nil
	})
}
