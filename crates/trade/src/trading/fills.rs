//! `quillmark fills`.

use anyhow::Result;
use chrono::DateTime;
use qm_account::{Trade, read_trades};
use qm_api::Problem;
use qm_home::folder::Folder;
use qm_primitives::Time;

use super::lists;
use super::remote::Target;
use super::show::table;

const HEADER: &str = "time,slot,number,id,parent,user,symbol,side,lots,price,value,arrival,reference,arrival_cost_bps,cost_bps,\
    markout_1_bps,markout_10_bps,markout_60_bps,proof,void\n";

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
        let (trades, lack) = if self.target.is_stopped() {
            let folder = Folder(self.target.daemon.clone());
            let (venue, secrets) = (folder.usual_venue()?, folder.secrets()?);
            let (account, _) = tokio::runtime::Handle::current().block_on(crate::own_account::find(
                &folder,
                &venue,
                secrets.identity.public(),
            ))?;
            read_trades(&venue, account, &folder.data(), &date)?
        } else {
            self.ask(&date)?
        };
        if self.csv {
            qm_home::output::print(&in_csv(trades)?)?;
        } else {
            self.target.print(&trades, |it| in_words(it))?;
        }
        lists::exit_if_short("the whole day", lack);
        Ok(())
    }

    /// A running daemon's fills, and why they may not be all.
    fn ask(&self, date: &str) -> Result<(Vec<Trade>, Option<Problem>)> {
        let remote = self.target.connect()?;
        let get = |is_partial| remote.get(&format!("/v1/trades?date={date}&partial={is_partial}"));
        if self.partial { lists::whole_or_part(get) } else { Ok((get(false)?, None)) }
    }
}

fn parse_date(text: &str) -> Result<String, &'static str> {
    let date = text.parse::<chrono::NaiveDate>().ok().map(|date| date.to_string());
    date.filter(|date| date == text).ok_or("write a date as 2027-01-04")
}

fn in_csv(trades: Vec<Trade>) -> Result<String> {
    let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::from(HEADER));
    for mut trade in trades {
        // A spreadsheet would take it for a formula.
        [trade.id.as_mut(), trade.parent.as_mut(), Some(&mut trade.symbol)]
            .into_iter()
            .flatten()
            .filter(|text| text.starts_with(['-', '=', '+', '@']))
            .for_each(|text| text.insert(0, '\''));
        table.serialize(trade)?;
    }
    Ok(String::from_utf8(table.into_inner()?)?)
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
