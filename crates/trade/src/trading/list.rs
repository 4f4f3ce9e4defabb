//! A list's legs, from CSV as a spreadsheet saves it.

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use qm_api::{LegRequest, Size};
use qm_market::Side;

use super::typed::{TypedLeg, parse_bps};

/// The last three are not read. Any other may be a limit that is misspelt.
const COLUMNS: [&str; 10] =
    ["side", "size", "symbol", "limit", "limit_bps", "slice", "min_slice", "notes", "remarks", "comment"];

pub fn read(text: &str, largest_order: impl Fn(&str) -> Result<Size>) -> Result<Vec<LegRequest>> {
    // No column's name has one of these in it.
    let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let reader =
        ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let mut rows: Vec<StringRecord> = reader.into_records().collect::<Result<_, _>>()?;
    // A quotation mark that is left open takes the rows after it into its cell.
    if let Some(at) = rows.iter().position(|row| row.iter().any(|cell| cell.contains(['\n', '\r']))) {
        bail!(
            "a cell of row {} runs over several lines: close or remove its quotation mark, or its line break",
            at + 1
        );
    }
    rows.iter_mut().for_each(StringRecord::trim);
    let mut rows = rows.iter().filter(|row| row.iter().any(|cell| !cell.is_empty()));
    let header = rows.next().context("it is empty")?;
    let names = Vec::from_iter(header.iter().map(|name| name.to_lowercase().replace(' ', "_")));
    for (at, name) in names.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
        ensure!(
            COLUMNS.contains(&&**name),
            "its first row has {:?}, and must name columns among {}",
            &header[at],
            COLUMNS.join(", ")
        );
        ensure!(!names[..at].contains(name), "it has two columns named {name}");
    }
    let legs = (1..).zip(rows).map(|(nth, row)| {
        leg(&names, row).and_then(|leg| leg.meant(&largest_order)).with_context(|| format!("leg {nth}"))
    });
    let legs: Vec<_> = legs.collect::<Result<_>>()?;
    ensure!(!legs.is_empty(), "it has no row under its header");
    Ok(legs)
}

fn leg(names: &[String], row: &StringRecord) -> Result<TypedLeg> {
    // A comma in a number would move the cells after it.
    let is_named = |(name, cell): (&String, &str)| !name.is_empty() || cell.is_empty();
    ensure!(
        row.len() == names.len() && names.iter().zip(row).all(is_named),
        "its {} cells do not match the header's columns",
        row.len()
    );
    let cell = |name| names.iter().position(|it| it == name).map(|at| &row[at]).filter(|cell| !cell.is_empty());
    let blame = |name, text: &str, advice| anyhow!("its {name} is {text:?}: {advice}");
    let count = |name| cell(name).map(|text| text.parse().map_err(|advice| blame(name, text, advice))).transpose();
    let bps = cell("limit_bps").map(|text| parse_bps(text).map_err(|advice| blame("limit_bps", text, advice)));
    let side = match &*cell("side").context("it has no side")?.to_lowercase() {
        "buy" => Side::Buy,
        "sell" => Side::Sell,
        other => bail!("its side is {other:?}: write buy or sell"),
    };
    Ok(TypedLeg {
        side,
        size: count("size")?.context("it has no size")?,
        symbol: cell("symbol").context("it has no symbol")?.into(),
        limit: cell("limit").map(str::to_owned),
        limit_bps: bps.transpose()?,
        slice: count("slice")?,
        min_slice: count("min_slice")?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str = "side,size,symbol,limit,slice\nbuy,1500,ACME,101.25,\n";

    /// DOGE has a lot of 100.
    fn read(text: &str) -> Result<Vec<LegRequest>> {
        super::read(text, |symbol| Ok(if symbol == "DOGE" { 6_553_500 } else { 65_535 }.into()))
    }

    #[test]
    fn thousands_are_held_against_the_largest_order_in_coins() {
        let is_taken =
            |symbol| read(&format!("side,size,symbol,limit,slice\nsell,1000000,{symbol},0.14,250.000")).is_ok();
        assert!(is_taken("ACME") && !is_taken("DOGE"));
    }

    #[test]
    fn a_list_reads_the_same_however_a_spreadsheet_saves_it() {
        let leg = LegRequest {
            side: Side::Buy,
            size: 1500.into(),
            symbol: "ACME".into(),
            limit: Some("101.25".into()),
            limit_bps: None,
            slice: None,
            min_slice: None,
        };
        for text in [CLEAN, "\u{feff}Symbol;Side; Size ;Limit\r\n\r\n\"ACME\";BUY;1500.0;101.25\r\n;;;"] {
            assert!(read(text).unwrap() == [leg.clone()], "{text}");
        }
    }

    #[test]
    fn a_list_that_a_program_has_padded_with_zeros_is_read_with_any_symbol() {
        for symbol in ["BRK.B", "BTC/USD", "EUR=X", "X:ab", "0700"] {
            let legs =
                read(&format!("side,size,symbol,limit,limit_bps,slice\nbuy,250.000,{symbol},101.250,5.000,050."))
                    .unwrap();
            assert_eq!(
                (legs[0].size, &*legs[0].symbol, legs[0].limit_bps, legs[0].slice),
                (250.into(), symbol, Some(5), Some(50.into()))
            );
        }
    }

    #[test]
    fn a_quotation_mark_in_a_note_drops_no_leg() {
        for (first, second) in [("\"", "\""), ("\"", ""), ("\"as agreed", "")] {
            for end in ["\n", "\r\n", ""] {
                let text = format!("side,size,symbol,limit,notes\nsell,1,ACME,9,{first}\nbuy,2,BOLT,9,{second}{end}");
                assert!(read(&text).err().unwrap().to_string().contains("row 2"), "{text}");
            }
        }
        assert_eq!(
            read("side,size,symbol,limit,notes\nsell,1,ACME,9,5\" pipe\nbuy,2,BOLT,9,\"\"\"\"").unwrap().len(),
            2
        );
    }

    #[test]
    fn a_list_that_could_be_misread_is_refused_with_the_cause() {
        for (from, to, cause) in [
            ("1500", "1,500", "leg 1: its 6 cells"),
            ("1500", "1.000", "digits alone"),
            ("slice", "slise", "\"slise\""),
            ("slice", "size", "two columns"),
            ("buy", "b", "buy or sell"),
        ] {
            let error = format!("{:#}", read(&CLEAN.replace(from, to)).err().unwrap());
            assert!(error.contains(cause), "{error}");
        }
    }
}
