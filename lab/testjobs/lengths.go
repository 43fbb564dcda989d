package main

const usualLength = 15

// lengths holds roughly the seconds that the slow packages take in one process. They only size and order the jobs.
var lengths = map[string]struct{ plain, race int }{
	"client":                 {400, 1000},
	"cmd/tallyglass":         {300, 1200},
	"draw":                   {35, 200},
	"draw/importer":          {45, 310},
	"internal/api":           {90, 150},
	"internal/fetch":         {120, 200},
	"internal/member":        {450, 600},
	"internal/member/agree":  {90, 400},
	"internal/member/order":  {40, 300},
	"internal/member/reveal": {60, 200},
	"internal/mirror":        {270, 300},
	"internal/ops/export":    {70, 200},
	"internal/spec":          {45, 200},
	"internal/store":         {210, 1000},
	"lab/bias":               {50, 1000},
	"lab/fake/stub":          {50, 55},
	"lab/load":               {55, 55},
	"lab/model":              {70, 200},
	"lab/sim":                {450, 450},
	"lab/storm":              {480, 480},
	"ticket":                 {75, 210},

	"experiments/layouts/pebblestore": {usualLength, 210},
}

// mostJobs limits the packages whose every job starts several beacons.
var mostJobs = map[string]int{"cmd/tallyglass": 3}
