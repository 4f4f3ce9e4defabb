//! A line of a price feed: a symbol, a price, and when that price was seen. Whatever comes is either such a line, a blank or a
//! comment, or is an error that says why.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use qm_api::Listing;
use qm_market::{Asset, Price, ReferencePrices};
use qm_primitives::Time;

/// A feed's clock may be this far ahead, or it may round its times up by as much. Its prices then count from when they are read.
const MOST_AHEAD: Duration = Duration::from_secs(1);
/// Unix time has had this many digits of seconds since 2001.
const SECONDS_DIGITS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tick {
    pub asset: Asset,
    pub price: Price,
    pub seen: Time,
}

/// Three cells, as a feed or a spreadsheet writes them, and a line break. A line may be empty, name those columns, or end in
/// a comment. The `known` prices tell whether `101.250` may mean thousands.
pub fn parse(listing: &Listing, known: &ReferencePrices, line: &str, now: Time) -> Result<Option<Tick>> {
    let form = || {
        let (symbol, time) =
            (listing.symbol(Asset(0)), DateTime::from_timestamp_micros(now.0 as i64).unwrap_or_default());
        format!(
            "write a symbol, a price, and when that was seen, such as \"{symbol} {} {}\" or \"{symbol} {0} {}\". The price has a \
             point for its decimals and no comma, and the time has a zone or is Unix time",
            listing.units(Asset(0)).show(Price(10_125)),
            time.format("%FT%T%.3fZ"),
            time.timestamp()
        )
    };
    let read = || {
        let text = line.trim_start_matches('\u{feff}').trim_end();
        let words = text.split(|it: char| it.is_whitespace() || ",;\"".contains(it)).filter(|word| !word.is_empty());
        let words = Vec::from_iter(words.take_while(|word| !word.starts_with('#')));
        let is_garbled = text.contains('\0') || words.iter().any(|word| word.contains(char::REPLACEMENT_CHARACTER));
        ensure!(!is_garbled, "it is not UTF-8 text: have the feed write UTF-8");
        ensure!(!text.contains('\r'), "a carriage return alone ends no line: have the feed write LF or CRLF");
        ensure!(words.is_empty() || line.ends_with('\n'), "it has no line break, so it may be only half written");
        let (symbol, price, time) = match words[..] {
            [] => return Ok(None),
            [symbol, price, ..] if symbol.eq_ignore_ascii_case("symbol") && price.eq_ignore_ascii_case("price") => {
                return Ok(None);
            }
            [symbol, price, ref time @ ..] if !time.is_empty() => (symbol, price, time),
            _ => anyhow::bail!("it has no time: {}", form()),
        };
        let seen = read_time(time).with_context(form)?;
        let ahead = seen.since(now);
        ensure!(
            ahead <= MOST_AHEAD,
            "it is dated {:.1} s in the future: check the feed's time zone, its clock, and this machine's",
            ahead.as_secs_f64()
        );
        let asset = listing.asset(symbol)?;
        let units = listing.units(asset);
        let last = known.get(asset).map(|last| units.show(last));
        qm_api::check_typed_price(price, units.places(), last.as_deref())?;
        Ok(Some(Tick { asset, price: units.reference(price)?, seen: seen.min(now) }))
    };
    read().with_context(|| format!("{:?} was not signed", String::from_iter(line.trim_end().chars().take(80))))
}

/// RFC 3339, which may have a space before the time of day and a comma before its fraction. Or Unix time.
fn read_time(words: &[&str]) -> Option<Time> {
    let whole = match words {
        [word] if !word.contains(':') => return read_unix_time(word),
        [date, time @ ..] if !date.contains(':') => format!("{date}T{}", time.join(".")),
        _ => words.join("."),
    };
    let time = DateTime::parse_from_str(&whole, "%FT%T%.f%#z").ok()?;
    time.timestamp_micros().try_into().ok().map(Time)
}

/// In seconds, or in thousandths, millionths or billionths of one, which its length tells apart. It may have a fraction.
fn read_unix_time(word: &str) -> Option<Time> {
    let (whole, fraction) = word.split_once('.').unwrap_or((word, ""));
    let digits = format!("{whole}{fraction}000000");
    let has_a_unit = [0, 3, 6, 9].contains(&whole.len().checked_sub(SECONDS_DIGITS)?);
    (has_a_unit && digits.bytes().all(|it| it.is_ascii_digit()))
        .then(|| digits[..SECONDS_DIGITS + 6].parse().ok().map(Time))?
}

#[cfg(test)]
mod tests {
    use qm_market::Limits;

    use super::super::price_feed::follow;
    use super::*;

    /// 2027-01-15T08:00:00Z.
    const NOW: Time = Time(1_800_000_000_000_000);

    fn listing(symbol: &str) -> Listing {
        let limits = Limits { assets: 1, ..Limits::default() };
        Listing { ladder: qm_market::Ladder::usual(2), symbols: vec![symbol.into()], decimals: 2, lots: vec![], limits }
    }

    /// What becomes of all that a feed writes before it ends: each price with its age in ms, and each error. `@` is the present.
    fn outcomes(feed: &[u8]) -> Vec<Result<(u32, u128), String>> {
        let feed = Vec::from_iter(feed.split(|&byte| byte == b'@')).join(&b"1800000000"[..]);
        let mut all = Vec::new();
        follow(&feed[..], |lines| {
            match lines {
                Ok(lines) => all.extend(
                    lines.iter().filter_map(|line| parse(&listing("ACME"), &Default::default(), line, NOW).transpose()),
                ),
                Err(why) => all.push(Err(why)),
            }
            Some(())
        });
        let shown = |tick: Tick| (tick.price.0, NOW.since(tick.seen).as_millis());
        all.into_iter().map(|it| it.map(shown).map_err(|why| format!("{why:#}"))).collect()
    }

    #[test]
    fn a_price_whose_point_may_mark_thousands_is_not_signed() {
        assert!(matches!(&outcomes(b"ACME 1.250 @\n")[..], [Err(why)] if why.contains("may mark thousands")));
        assert_eq!(outcomes(b"ACME 1.2500 @\n"), [Ok((125, 0))]);
    }

    #[test]
    fn a_price_that_is_padded_to_three_decimals_is_signed_if_the_last_one_rules_thousands_out() {
        let after = |last| {
            let known = ReferencePrices::from_iter([Some(Price(last))]);
            parse(&listing("ACME"), &known, "ACME 1.250 1800000000\n", NOW).ok().flatten().map(|tick| tick.price.0)
        };
        assert_eq!([after(124), after(124_000)], [Some(125), None]);
    }

    #[test]
    fn at_the_usual_decimals_thousands_are_refused_and_more_decimals_are_rounded() {
        let coin = Listing { decimals: 4, lots: vec!["0.0001".parse().unwrap()], ..listing("COIN") };
        let known = ReferencePrices::from_iter([Some(Price(72_000))]);
        let read = |price| parse(&coin, &known, &format!("COIN {price} 1800000000\n"), NOW).ok().flatten();
        let prices = ["72.000", "72010.123456", "7.201e4"].map(|it| read(it).map(|tick| tick.price.0));
        assert_eq!(prices, [None, Some(72_010), Some(72_010)]);
    }

    #[test]
    fn a_line_is_a_symbol_a_price_and_a_time_however_it_was_saved() {
        let feeds: [&[u8]; _] = [
            b"ACME 101.25 @\n",
            b"\"Symbol\",\"Price\",\"Time\"\r\n\"ACME\",\"101.25\",\"@\"\r\n",
            b"ACME;101.2500;@;\n;;;\n",
            b"ACME\xc2\xa0101.25\xc2\xa0@\n",
            b"ACME,101.25,@\r\n\r\n",
            b"  ACME\t101.25\t@ # noon\n# nothing",
            b"\xef\xbb\xbfACME 101.25 @\n",
            b"# Z\xfcrich\nACME 101.25 @ # caf\xe9\n",
        ];
        feeds.into_iter().for_each(|feed| assert_eq!(outcomes(feed), [Ok((10_125, 0))], "{}", feed.escape_ascii()));
        for symbol in ["A/B", "A.B", "A:B", "A=B", "A#", "700", "1.5", "acme", "symbol"] {
            assert!(
                parse(&listing(symbol), &Default::default(), &format!("{symbol} 7 1800000000\n"), NOW)
                    .unwrap()
                    .is_some(),
                "{symbol}"
            );
        }
    }

    #[test]
    fn a_time_is_read_as_programs_write_it() {
        for time in [
            "1799999998.5",
            "1799999998.500000123",
            "1799999998500",
            "1799999998500000",
            "1799999998500000000",
            "2027-01-15T07:59:58.5Z",
            "2027-01-15 07:59:58.500000+00:00",
            "2027-01-15T08:59:58,500000000+01:00",
            "\"2027-01-15 02:59:58.5-05\"",
            "2027-01-15T13:29:58.500+0530",
        ] {
            assert_eq!(outcomes(format!("ACME,1,{time}\n").as_bytes()), [Ok((100, 1500))], "{time}");
        }
        assert_eq!(outcomes(b"ACME 1 2027-01-15T08:00:01Z\n"), [Ok((100, 0))], "no price is newer than its reading");
    }

    #[test]
    fn an_unfinished_or_unreadable_line_is_no_price_and_says_what_is_wrong() {
        let utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        let feeds: [(&[u8], _); _] = [
            (b"ACME 10", "half written"),
            (b"ACME 10 @", "half written"),
            (b"ACME 101.25 @\r", "half written"),
            (b"ACME 101.25\n", "such as \"ACME 101.25 2027-01-15T08:00:00.000Z\" or \"ACME 101.25 1800000000\""),
            (b"ACME 101.25 2027-01-15T08:00:00\n", "the time has a zone"),
            (b"ACME 101.25 08:00:00Z\n", "the time has a zone"),
            (b"ACME 101.25 18000000000\n", "Unix time"),
            (b"ACME 101.25 1800000001.1\n", "1.1 s in the future"),
            (b"ACME 101.25 2027-01-15T09:00:00Z\n", "3600.0 s in the future"),
            (b"ACME 1,012.50 @\n", "a symbol, a price"),
            (b"ACME;101,25;@\n", "a point for its decimals"),
            (b"ACME;101,25\n", "a point for its decimals"),
            (b"ACME,\"1,012\",2027-01-15T08:00:00Z\n", "no comma"),
            (b"ACME,NaN,@\n", "plain decimal"),
            (b"AMCE 1 @\n", "use one of ACME"),
            (b"ACME 1.234 @\n", "may mark thousands"),
            (b"ACME\xa0101.25 @\n", "UTF-8"),
            (&utf16("\u{feff}ACME 101.25 1800000000\r\n"), "UTF-8"),
            (&utf16("# prices\nACME 101.25 1800000000\n"), "UTF-8"),
            (b"# prices\rACME 101.25 @\r", "carriage return"),
            (&b"ACME 101.25 @\r".repeat(400), "no line break"),
        ];
        for (feed, advice) in feeds {
            let all = outcomes(feed);
            let are_advised = all.iter().all(|it| it.as_ref().is_err_and(|why| why.contains(advice)));
            assert!(are_advised && !all.is_empty(), "{}: {all:?}", feed.escape_ascii());
        }
    }
}
