# What a word costs

`costs` counted only opened words, and `Shape::highest_peak` still took a slot's work to be the square of its lanes.
`Cost::work` prices eight counts, from a profile of one slot with each node on one thread. A node of eight cores used 5.0 of them
at 5c40f285, for about 2,130 ms of that work. So it is given at most 3,400 ms in a second.
