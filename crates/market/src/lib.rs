//! Orders, rules, outcomes and a plain matcher.
