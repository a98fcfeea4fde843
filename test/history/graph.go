package history

import "slices"

// graph is a directed graph. An edge means that its source precedes its target
// in every valid serial order.
type graph struct {
	successors [][]int
	// positions holds each vertex's position in a topological order, from 1.
	// sortTopologically sets it, and leaves 0 on or after a cycle.
	positions []int
}

func (g *graph) addVertex() int {
	g.successors = append(g.successors, nil)
	return len(g.successors) - 1
}

func (g *graph) addEdge(source, target int) {
	g.successors[source] = append(g.successors[source], target)
}

// sortTopologically returns a cycle, or nil if there is none.
func (g *graph) sortTopologically() (cycle []int) {
	inDegrees := make([]int, len(g.successors))
	for _, targets := range g.successors {
		for _, target := range targets {
			inDegrees[target]++
		}
	}
	var order []int
	for vertex, inDegree := range inDegrees {
		if inDegree == 0 {
			order = append(order, vertex)
		}
	}
	g.positions = make([]int, len(g.successors))
	for i := 0; i < len(order); i++ {
		g.positions[order[i]] = i + 1
		for _, target := range g.successors[order[i]] {
			inDegrees[target]--
			if inDegrees[target] == 0 {
				order = append(order, target)
			}
		}
	}
	if len(order) == len(g.successors) {
		return nil
	}
	return g.findCycle()
}

// findCycle returns the shortest cycle through some vertex. Each unsorted vertex
// has an unsorted predecessor, so a backward traversal reaches a cycle.
func (g *graph) findCycle() []int {
	predecessors := map[int]int{}
	for source, targets := range g.successors {
		if g.positions[source] == 0 {
			for _, target := range targets {
				predecessors[target] = source
			}
		}
	}
	vertex := slices.Index(g.positions, 0)
	for isVisited := map[int]bool{}; !isVisited[vertex]; vertex = predecessors[vertex] {
		isVisited[vertex] = true
	}
	return g.findPath(vertex, vertex)
}

func (g *graph) hasPath(source, target int) bool { return g.findPath(source, target) != nil }

// findPath returns a shortest path without its target, or nil. It skips the
// vertices that are sorted after target.
func (g *graph) findPath(source, target int) []int {
	parents := map[int]int{source: -1}
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		for _, next := range g.successors[queue[0]] {
			if next == target {
				var path []int
				for vertex := queue[0]; vertex >= 0; vertex = parents[vertex] {
					path = append(path, vertex)
				}
				slices.Reverse(path)
				return path
			}
			if _, isVisited := parents[next]; !isVisited && g.positions[next] <= g.positions[target] {
				parents[next], queue = queue[0], append(queue, next)
			}
		}
	}
	return nil
}
