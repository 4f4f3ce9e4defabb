# Prometheus rules. docs/operating.md says what each means, and what to do.
groups:
  - name: quillmark
    rules:
      - alert: ProcessDown
        expr: up{job="quillmark"} == 0
      - alert: Unhealthy
        expr: quillmark_healthy == 0
        for: 30s
      - alert: LedgerStalled
        expr: max(delta(quillmark_height[30s])) == 0
      - alert: BondAtRisk
        expr: quillmark_receipts_owed > 3 or quillmark_absences > 150
      - alert: Slashed
        # Against its last reading of ten minutes ago or more, as a node is often fined while it is down.
        expr: quillmark_bond < last_over_time(quillmark_bond[30d] offset 10m)
      - alert: KeysHandedOver
        expr: increase(quillmark_keys_handed_over[1h]) > 0
      - alert: AuditGap
        expr: quillmark_audit_gaps > 0
      - alert: AuditFalsehood
        expr: quillmark_audit_falsehoods > 0
      - alert: UnknownDeposit
        expr: quillmark_unknown_deposit > 0
      - alert: SeatTakenOver
        expr: max(quillmark_seats_taken_over) > 0
      - alert: NodeSilent
        expr: max(quillmark_nodes_answering) < 7
        for: 30s
      - alert: SmallCrew
        expr: max(quillmark_nodes_answering) < 5
        for: 5s
      - alert: StockLow
        expr: 2 * quillmark_tapes < quillmark_tapes_wanted
        for: 30s
      - alert: ProofsBehind
        expr: 2 * quillmark_backlog > quillmark_backlog_limit
      - alert: AuditorBehind
        expr: quillmark_unaudited >= quillmark_unaudited_alarm
      - alert: SlotsRefused
        expr: quillmark_refusing == 1
        for: 5s
      - alert: FloorLow
        expr: 4 * quillmark_floor < quillmark_traders_connected
        for: 1m
      - alert: FloorFalling
        expr: quillmark_floor_to_come < quillmark_floor
      - alert: KeysOld
        expr: quillmark_keys_age_slots > 2 * quillmark_rotation_slots + 4 * quillmark_tapes_at_most + 100
      - alert: ReferenceStale
        expr: quillmark_stale_references > 0
        for: 10s
      - alert: DiskLow
        expr: quillmark_disk_free_bytes < 5e9
      - alert: Unarchived
        expr: 4 * quillmark_unarchived_seconds > quillmark_kept_seconds
      - alert: NoRoom
        expr: quillmark_no_room > 0
      - alert: ArchiveBehind
        expr: quillmark_blocks_behind_seconds > 60 or quillmark_proofs_behind_seconds > 60
        for: 2m
      - alert: ArchiveIncomplete
        expr: quillmark_incomplete > 0
        for: 5m
      - alert: SlotsMissing
        expr: quillmark_slots_missing > 0 and delta(quillmark_slots_missing[10m]) >= 0
        for: 10m
