//go:build !race

package sim

func runUnordered(tasks []int, run func(task int)) {
	for _, task := range tasks {
		run(task)
	}
}
