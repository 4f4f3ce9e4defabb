# Where a proof's time went

All figures are from `examples/proof_costs.rs` in `proof`, at 40,000 traders, on one thread. The machine was busy with
other work throughout (a load of 16 to 230 on 32 cores), so take them as good to a third.

| | tape, a node | slot, a node | verify the tape | verify the slot |
| --- | ---: | ---: | ---: | ---: |
| first version (71380eb), system allocator | 2,410 ms | 2,862 ms | 577 ms | 1,163 ms |
| lanes for hashing, no division in the gathers, freed memory kept | 1,059 | 1,570 | 364 | 584 |
| one pass in the linear combinations, narrower rounds | 608 | 1,204 | 228 | 299 |
| the last version, processor time in place of clock time | 470 | 917 | 210 | 400 |

**Weights that factor** were there from the start. The circuit has 138 million product terms, and a slot's first sumcheck
is 1.4 million entries long. A tape's is 3.6 million, of which 2.9 million are bits, inverses and monomials.

**Hashing.** A column is about 2.5 KB, and BLAKE3's library fills its lanes only on inputs of 16 KB or so. BLAKE3 was 11% of
the whole benchmark, and gathering columns out of the encoded rows cost more on top. Now each lane of the transform holds a different
run of columns of one row, so an encoded row is already in the order that a 16-lane hash wants. Sixteen rows are encoded
and absorbed, and the encoded block is never stored. The price is our own copy of BLAKE3's compression, which a test holds to
the library. Verifiers use only the library.

**Our wrong guess** was that arithmetic would matter most. The largest single item was the kernel clearing fresh
pages: 34% of the benchmark with mimalloc's defaults, and 13 to 20% with `MIMALLOC_PURGE_DELAY=-1`. The benchmark plays seven nodes
in one process for one slot, so it overstates what a node that reuses its memory pays. With the defaults the last version takes
899 ms for a tape, and 1,107 for a slot. mimalloc has since been taken out (`allocator.md`).

**No tree was cached** (the leaves now are: `processor-time.md`). A slot's provers commit to the tape again, to get its paths. By the profile that is about 0.2 s
of their 0.9. Keeping the leaves would cost 4 MB a tape, or 480 MB for a stock, at all seven nodes. Committing again also
checks a node's shares against its root on the ledger, before it signs anything that could convict it.

**On eight threads** a slot proof took 633 and 791 ms of clock time a node, at a load of 95, which says little. About 35 ms of it
is on the calling thread. We have no figure from a quiet machine.
