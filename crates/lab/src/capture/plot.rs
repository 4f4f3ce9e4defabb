//! Histograms of when traders' packets left, with an order and without, as SVG.

use std::fmt::{self, Write};

const BINS: usize = 60;
const LEFT: usize = 30;
const BIN_WIDTH: usize = 12;
const PANEL_HEIGHT: usize = 190;
const BAR_HEIGHT: usize = 125;
const SERIES: [(&str, &str); 2] = [("order", "#d55e00"), ("cover", "#0072b2")];

/// One panel for each title, all on one scale. The samples are microseconds.
pub fn histograms(panels: &[(&str, &[Vec<u64>; 2])]) -> Result<String, fmt::Error> {
    let mut all = Vec::from_iter(panels.iter().flat_map(|(_, samples)| samples.iter().flatten().copied()));
    all.sort_unstable();
    let step = all.get(all.len() * 95 / 100).map_or(1, |&high| high * 5 / 4 / BINS as u64 + 1);
    let (right, height) = (LEFT + BINS * BIN_WIDTH, panels.len() * PANEL_HEIGHT + 30);
    let mut svg = String::new();
    let size = format!(r#"viewBox="0 0 {} {height}""#, right + LEFT);
    writeln!(svg, r#"<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">"#)?;
    writeln!(svg, r#"<rect width="100%" height="100%" fill="white"/>"#)?;
    for (panel, (title, samples)) in panels.iter().enumerate() {
        let (top, base) = (panel * PANEL_HEIGHT + 24, panel * PANEL_HEIGHT + 40 + BAR_HEIGHT);
        writeln!(svg, r#"<text x="{LEFT}" y="{top}" font-weight="bold">{title}</text>"#)?;
        let count = |sample: &[u64], bin: usize| sample.iter().filter(|&&time| time / step == bin as u64).count();
        let counts = samples.each_ref().map(|sample| Vec::from_iter((0..BINS).map(|bin| count(sample, bin))));
        let most = counts.iter().flatten().copied().fold(1, usize::max);
        for (series, (name, colour)) in SERIES.into_iter().enumerate() {
            write!(svg, r#"<path stroke="{colour}" fill="{colour}" fill-opacity="0.25" d="M{LEFT} {base}"#)?;
            counts[series]
                .iter()
                .try_for_each(|count| write!(svg, "V{}h{BIN_WIDTH}", base - count * BAR_HEIGHT / most))?;
            writeln!(svg, r#"V{base}z"/>"#)?;
            let (slots, y) = (samples[series].len(), top + 18 * series);
            let beyond = slots - counts[series].iter().sum::<usize>();
            let legend = format!("{name}: {slots} slots, {beyond} off the scale");
            writeln!(svg, r#"<text x="{right}" y="{y}" text-anchor="end" fill="{colour}">{legend}</text>"#)?;
        }
        writeln!(svg, r#"<path stroke="black" d="M{LEFT} {base}H{right}"/>"#)?;
        for bin in (0..=BINS).step_by(10) {
            let (x, y, time) = (LEFT + bin * BIN_WIDTH, base + 18, bin as u64 * step);
            writeln!(svg, r#"<path stroke="black" d="M{x} {base}v4"/>"#)?;
            writeln!(svg, r#"<text x="{x}" y="{y}" text-anchor="middle">{time}</text>"#)?;
        }
    }
    let (x, y) = ((LEFT + right) / 2, height - 10);
    let caption = "microseconds from the moment of sending to the first byte on the wire";
    writeln!(svg, r#"<text x="{x}" y="{y}" text-anchor="middle">{caption}</text></svg>"#)?;
    Ok(svg)
}
