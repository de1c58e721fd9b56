package query

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// grammar gives the forms of each capital letter: Integer, Numeric, Float, Text,
// Boolean, any Value, and Query. Operators mostly lack parentheses, so that
// precedence is compared too.
var grammar = map[string][2]string{ // simple forms, and the others
	"I": {"0;1;2;-3;7;i;i;2147483647;9223372036854775807;null::int",
		"I + I;I - I;I * I;I / I;I % I;(I);- I;abs(I);(N)::int;(F)::bigint;length(T);strpos(T, T);coalesce(I, I);nullif(I, I);I & I;case when B then I else I end;greatest(I, I);(select I)"},
	"N": {"0.0;1.5;-2.50;0.001;1e3;12345.678;n;n;null::numeric",
		"N + I;N - N;N * N;N / N;I / N;N % N;(N);round(N);round(N, 1);trunc(N, -1);ceil(N);least(N, I);(I)::numeric;(F)::numeric;coalesce(N, I)"},
	"F": {"f;f;0::float8;2.5::float8;'nan'::float8;'-inf'::float8;1e300::float8",
		"F + N;F - F;F * I;F / F;I / F;(F);- F;sqrt(F);round(F);floor(I);abs(F);sign(F);greatest(F, N);nullif(F, F);(N)::float8;case B when B then F else I end"},
	"T": {"t;t;'';'a';'A%';'_b';'é';'10';null::text",
		"T || T;T || I;(V)::text;upper(T);substr(T, I, I);left(T, I);right(T, I);replace(T, T, T);split_part(T, T, I);concat(V, V);btrim(T, T);least(T, T)"},
	"B": {"true;false;b;null::bool",
		"I < N;F = F;F > I;N >= N;T < T;T = T;I <> I;not B;B and B;B or B;(B);V is null;B is not true;F is distinct from N;T like T;T not ilike T;I between N and F;N in (I, N);F not in (F, I);I in (select N)"},
	"V": {"I;N;F;T;B", "I;N;F;T;B"},
	"Q": {"", "select V;select V;select V from r order by k;select k from r where B order by V desc, k;select k from r order by V, k limit 3;" +
		"select count(distinct V), min(T), max(N), max(F), sum(I), avg(N), sum(F) from r;select count(*) from r group by V order by 1;" +
		"select sum(N) over (order by V, k rows 1 preceding), rank() over (partition by B order by V desc) from r order by k;" +
		"select count(*) from (select N from r union select I from r) u;select count(*) from r left join (select N as x from r) s on x = I"},
}

const sampleTable = `with r(k, i, n, f, t, b) as (values (1, 1, 1.0, 1::float8, 'a', true), (2, -5, 10.25, 'nan', 'Ab', false), ` +
	`(3, null, null, null, null, null), (4, 3, 1.00, -0.5, 'é%', true), (5, 10, 9.5, 1e10, '', false)) `

var symbol = regexp.MustCompile(`\b[INFTBVQ]\b`)

func expand(random *rand.Rand, name string, depth int) string {
	forms := grammar[name][1]
	if name != "Q" && (depth == 0 || random.IntN(4) == 0) {
		forms = grammar[name][0]
	}
	choices := strings.Split(forms, ";")
	return symbol.ReplaceAllStringFunc(choices[random.IntN(len(choices))], func(name string) string {
		return expand(random, name, max(0, depth-1))
	})
}

// Either engine may skip an operand that would fail, so only two answers are compared.
func TestRandomQueriesAgreeWithPostgreSQL(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres or $CHIRPDB_POSTGRES")
	}
	ask, random, tally := theirs(t), rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range 30_000 {
		query := expand(random, "Q", 2+random.IntN(3))
		if !strings.Contains(query, " from r") {
			query += " from r where k = 2"
		}
		got, want := ours(t.Context(), sampleTable+query), ask(sampleTable+query)
		outcome := "same answer"
		switch weFail, theyFail := strings.HasPrefix(got, "error"), strings.HasPrefix(want, "error"); {
		case weFail && theyFail:
			outcome = "both fail"
		case weFail:
			outcome = "only we fail: " + got
		case theyFail:
			outcome = "only they fail: " + want
		case got != want:
			outcome = "different"
			t.Errorf("%s\n got %s\nwant %s", query, got, want)
		}
		if tally[outcome]++; tally[outcome] <= 2 && strings.HasPrefix(outcome, "only") {
			t.Logf("%s\n%s", query, outcome)
		}
	}
	t.Log(tally)
}

// Whatever is typed, the outcome is an answer or an error of the user's making.
func TestMangledQueriesFailCleanly(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	extra := strings.Fields("( ) , . * $1 select from table values with as union over group by order limit null 'x' count( generate_series(")
	for range 1000 {
		words := strings.Fields(strings.NewReplacer("(", "( ", ")", " ) ", ",", " , ").Replace(sampleTable + expand(random, "Q", 2)))
		for range 1 + random.IntN(2) {
			i := len(words) - 1 - random.IntN(min(len(words), 20))
			words[i] = []string{"", extra[random.IntN(len(extra))], words[random.IntN(len(words))]}[random.IntN(3)]
		}
		query := strings.Join(words, " ")
		if q, err := compile(query); err == nil && len(q.Params) > 0 {
			continue
		}
		if got := ours(t.Context(), query); got == "error XX000" {
			t.Errorf("%s: %s", query, got)
		}
	}
}
