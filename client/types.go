package client

import (
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// The types of requests and replies, under names that other modules can import.
//
//revive:disable:exported each is described where it is defined
type (
	Box    = signal.Box
	Coding = signal.Coding
	Gap    = signal.Gap
	Meta   = signal.Meta
	Pulse  = signal.Pulse
	Ref    = signal.Ref
	Time   = signal.Time

	Overrides = format.Overrides
	Recording = format.Recording

	Access              = api.Access
	Date                = api.Date
	Embargo             = api.Embargo
	SetRequest          = api.SetRequest
	Terms               = api.Terms
	AmendRequest        = api.AmendRequest
	ExtractRequest      = api.ExtractRequest
	Member              = api.Member
	Check               = api.Check
	Closed              = api.Closed
	Distribution        = api.Distribution
	Dropped             = api.Dropped
	DroppedResults      = api.DroppedResults
	ListRequest         = api.ListRequest
	LoadOptions         = api.LoadOptions
	Redistributed       = api.Redistributed
	RedistributeRequest = api.RedistributeRequest
	Seal                = api.Seal
	Sealed              = api.Sealed
	SealRequest         = api.SealRequest
	Signal              = api.Signal
	SignalInfo          = api.SignalInfo
	Where               = api.Where

	Args        = recipe.Args
	Folding     = recipe.Folding
	Explanation = api.Explanation
	Failures    = api.Failures
	Job         = api.Job
	JobFilter   = api.JobFilter
	JobRequest  = api.JobRequest
	Report      = reference.Report
	Span        = api.Span
	Spent       = api.Spent

	Account       = api.Account
	Health        = api.Health
	Node          = api.Node
	Status        = api.Status
	PlaceNode     = api.PlaceNode
	Project       = api.Project
	ProjectChange = api.ProjectChange
	Usage         = api.Usage
	User          = api.User

	Error = errs.Error
)

// The operations of a job, and the kinds of signal.
const (
	Dedisperse = recipe.Dedisperse
	Search     = recipe.Search
	Filter     = recipe.Filter
	FFT        = recipe.FFT
	IFFT       = recipe.IFFT

	Voltage    = signal.Voltage
	Spectrum   = signal.Spectrum
	Filterbank = signal.Filterbank
	Profile    = signal.Profile
	Pulses     = signal.Pulses
	Series     = signal.Series
)

// The kinds of error, for errors.Is. After ErrUnavailable, a change may or may
// not have been made.
const (
	ErrInvalid     = errs.Invalid
	ErrNotFound    = errs.NotFound
	ErrExists      = errs.Exists
	ErrDenied      = errs.Denied
	ErrConflict    = errs.Conflict
	ErrUnavailable = errs.Unavailable
	ErrOverloaded  = errs.Overloaded
	ErrCorrupt     = errs.Corrupt
	ErrCancelled   = errs.Cancelled
)

// The codings in which samples are read.
var (
	Int8        = signal.Int8
	ComplexInt8 = signal.ComplexInt8
	Float32     = signal.Float32
	Complex64   = signal.Complex64
)
