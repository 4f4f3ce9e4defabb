//! `quillmark fills`.

use std::io::{self, BufWriter, Seek, Write};

use anyhow::{Context, Result};
use chrono::DateTime;
use qm_account::{Trade, give_trades};
use qm_api::Problem;
use qm_home::folder::Folder;
use qm_primitives::Time;

use super::lists;
use super::remote::Target;
use super::show::table;

const HEADER: &str = "time,slot,number,id,parent,user,symbol,side,lots,price,value,arrival,reference,arrival_cost_bps,cost_bps,\
    markout_1_bps,markout_10_bps,markout_60_bps,proof,void\n";
/// A longer export waits in a file with no name.
const HELD_BYTES: usize = 16 << 20;

#[derive(clap::Args)]
pub struct Fills {
    /// A day of UTC, such as 2027-01-04 [default: today]
    #[arg(long, value_parser = parse_date)]
    date: Option<String>,
    /// Print CSV, with every column
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    // Gives a table where slots are missing for good. Off by default, as a short table would pass for the whole day. See
    // journal/blocks-lists-and-records.md.
    /// Print what there is, even if a running daemon lacks slots of that day
    #[arg(long)]
    partial: bool,
    #[command(flatten)]
    target: Target,
}

impl Fills {
    pub fn run(self) -> Result<()> {
        let today =
            || DateTime::from_timestamp_micros(Time::now().0 as i64).unwrap_or_default().date_naive().to_string();
        let date = self.date.clone().unwrap_or_else(today);
        // Nothing is printed until all has come, so a failure leaves no short table, and a slow reader holds up no daemon.
        let mut held = tempfile::spooled_tempfile(HELD_BYTES);
        let lack = if self.csv {
            let mut table = Table::new(&mut held)?;
            let lack = self.read(&date, |trade| table.add(trade))?;
            table.0.flush().map(|()| lack)?
        } else if self.target.json {
            let (mut array, mut comma) = (BufWriter::new(&mut held), "");
            array.write_all(b"[")?;
            let lack = self.read(&date, |trade| {
                array.write_all(std::mem::replace(&mut comma, ",").as_bytes())?;
                Ok(serde_json::to_writer(&mut array, &trade)?)
            })?;
            array.write_all(b"]\n").and_then(|()| array.flush()).map(|()| lack)?
        } else {
            let mut trades = Vec::new();
            let lack = self.read(&date, |trade| {
                trades.push(trade);
                Ok(())
            })?;
            held.write_all(in_words(&trades).as_bytes()).map(|()| lack)?
        };
        held.rewind()?;
        qm_home::output::print_from(held)?;
        lists::exit_if_short("the whole day", lack);
        Ok(())
    }

    /// Hands on each of a day's fills, and says why they may not be all.
    fn read(&self, date: &str, mut take: impl FnMut(Trade) -> io::Result<()>) -> Result<Option<Problem>> {
        let mut taken = Ok(());
        let mut sink = |trade| {
            taken = take(trade);
            taken.is_ok()
        };
        let lack = if self.target.is_stopped() {
            let folder = Folder(self.target.daemon.clone());
            let (venue, secrets) = (folder.usual_venue()?, folder.secrets()?);
            let finding = crate::own_account::find(&folder, &venue, secrets.identity.public());
            let (account, _) = tokio::runtime::Handle::current().block_on(finding)?;
            give_trades(&venue, account, &folder.data(), date, &mut sink)?
        } else {
            let remote = self.target.connect()?;
            let mut get = |is_partial| remote.each(&format!("/v1/trades?date={date}&partial={is_partial}"), &mut sink);
            if self.partial { lists::whole_or_part(get)?.1 } else { get(false).map(|()| None)? }
        };
        taken.map(|()| lack).context("cannot hold the export until it is whole: make room in TMPDIR")
    }
}

fn parse_date(text: &str) -> Result<String, &'static str> {
    let date = text.parse::<chrono::NaiveDate>().ok().map(|date| date.to_string());
    date.filter(|date| date == text).ok_or("write a date as 2027-01-04")
}

struct Table<W: Write>(csv::Writer<W>);

impl<W: Write> Table<W> {
    fn new(mut out: W) -> io::Result<Self> {
        out.write_all(HEADER.as_bytes())?;
        Ok(Self(csv::WriterBuilder::new().has_headers(false).buffer_capacity(1 << 16).from_writer(out)))
    }

    fn add(&mut self, mut trade: Trade) -> io::Result<()> {
        // A spreadsheet would take it for a formula.
        [trade.id.as_mut(), trade.parent.as_mut(), Some(&mut trade.symbol)]
            .into_iter()
            .flatten()
            .filter(|text| text.starts_with(['-', '=', '+', '@']))
            .for_each(|text| text.insert(0, '\''));
        Ok(self.0.serialize(trade)?)
    }
}

fn in_words(trades: &[Trade]) -> String {
    let row = |trade: &Trade| {
        let Trade { time, side, lots, symbol, price, .. } = trade;
        let [id, user] = [&trade.id, &trade.user].map(|text| text.clone().unwrap_or("-".into()));
        let [cost, markout] =
            [trade.cost_bps, trade.markout_10_bps].map(|bps| bps.map_or("-".into(), |bps| format!("{bps:.2}")));
        [
            time.clone(),
            id,
            user,
            format!("{side} {lots} {symbol}"),
            price.clone(),
            cost,
            markout,
            if trade.void { "VOID" } else { "" }.into(),
        ]
    };
    table(["<time", "<id", "<user", "<fill", "price", "cost, bps", "10 slots on", "<"], trades.iter().map(row))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_csv(trades: Vec<Trade>) -> Result<String> {
        let mut table = Table::new(Vec::new())?;
        trades.into_iter().try_for_each(|trade| table.add(trade))?;
        Ok(String::from_utf8(table.0.into_inner()?)?)
    }

    fn trade(id: &str) -> Trade {
        let json = serde_json::json!({
            "time": "", "slot": 1, "number": 1, "id": id, "symbol": "A", "side": "buy", "lots": 1, "price": "1", "value": "1", "void": false,
        });
        serde_json::from_value(json).unwrap()
    }

    /// A known bug: any mark that a spreadsheet heeds would change the id for programs.
    #[test]
    #[should_panic(expected = "0012")]
    fn the_csv_has_no_id_that_a_spreadsheet_takes_for_a_number() {
        assert!(!in_csv(vec![trade("0012")]).unwrap().contains(",0012,"));
    }

    #[test]
    fn the_csv_has_each_symbol_as_it_is_unless_it_would_be_a_formula() {
        for (symbol, cell) in [("EUR=X", "EUR=X"), ("BTC/USD", "BTC/USD"), ("=A1", "'=A1"), ("@ES", "'@ES")] {
            let text = in_csv(vec![Trade { symbol: symbol.into(), ..trade("a") }]).unwrap();
            assert!(text.contains(&format!(",{cell},")), "{text}");
        }
    }

    #[test]
    fn the_csv_has_a_trades_own_columns_and_no_id_that_is_a_formula() {
        let mut plain = csv::Writer::from_writer(Vec::new());
        plain.serialize(trade("'-A1")).unwrap();
        assert_eq!(in_csv(vec![trade("-A1")]).unwrap().into_bytes(), plain.into_inner().unwrap());
    }
}
