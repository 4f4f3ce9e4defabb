//! Writes FIX 4.4's dictionary as the tables of `src/fix/dictionary.rs`.
//!
//! The library is not linked into the program. It would parse XML at each start, and its string type has an `Add` that
//! breaks `String + &String` in every crate above it.

use std::path::Path;

use hotfix_dictionary::{Dictionary, Field, FixDatatype, LayoutItem, LayoutItemKind};

fn layout<'a>(items: impl IntoIterator<Item = LayoutItem<'a>>) -> String {
    let entries = |item: LayoutItem| match item.kind() {
        LayoutItemKind::Field(field) => format!("({}, None),", field.tag().get()),
        LayoutItemKind::Group(count, items) => format!("({}, Some(Layout(&[{}]))),", count.tag().get(), layout(items)),
        LayoutItemKind::Component(part) => layout(Vec::from_iter(part.items())),
    };
    items.into_iter().map(entries).collect()
}

fn field(field: &Field) -> String {
    use FixDatatype::*;
    let form = match field.fix_datatype() {
        Int | DayOfMonth | Length | NumInGroup | SeqNum | TagNum => "Whole",
        Float | Amt | Price | PriceOffset | Qty | Percentage => "Decimal",
        Boolean => "Flag",
        UtcTimestamp => "Time",
        MultipleCharValue | MultipleStringValue => "List",
        _ => "Text",
    };
    let values = Vec::from_iter(field.enums().into_iter().flatten().map(|it| it.value().to_owned()));
    format!("({}, Form::{form}, &{values:?}),\n", field.tag().get())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dictionary = Dictionary::fix44();
    let part = |name| dictionary.component_by_name(name).map(|part| layout(part.items())).ok_or(name);
    let (header, trailer) = (part("StandardHeader")?, part("StandardTrailer")?);
    let (mut fields, mut messages) = (dictionary.fields(), dictionary.messages());
    fields.sort_by_key(|field| field.tag().get());
    messages.sort_by(|one, other| one.msg_type().cmp(other.msg_type()));
    let fields = String::from_iter(fields.iter().map(field));
    let messages = String::from_iter(
        messages
            .iter()
            .map(|it| format!("({:?}, Layout(&[{header}{}{trailer}])),\n", it.msg_type(), layout(it.layout()))),
    );
    let tables = format!(
        "static HEADER: Layout = Layout(&[{header}]);
         static FIELDS: &[(u32, Form, &[&str])] = &[{fields}];
         static MESSAGES: &[(&str, Layout)] = &[{messages}];"
    );
    println!("cargo::rerun-if-changed=build.rs");
    Ok(std::fs::write(Path::new(&std::env::var("OUT_DIR")?).join("dictionary.rs"), tables)?)
}
