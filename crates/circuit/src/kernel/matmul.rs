//! Products of matrices. A vector's lanes hold columns, rows or whole matrices: whichever there are enough of.

use std::array;

use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;
use qm_primitives::vectors::{LINE_WORDS, prefetch};

use super::{TILE_ROWS, add_entrywise, add_scaled, add_sums, dot};
use crate::lanes::{Packed, Ready, WIDTH, Weight, add_columns, add_vector, at_least, columns_at, padded_vector};
use crate::lanes::{sums_of_products, vector_at, weight};

/// Below this many terms, handing work to another thread costs more than it saves.
const PARALLEL_TERMS: usize = 1 << 18;
/// This many rows of the right factor are read side by side, if it is read only once.
const STREAMED_TERMS: usize = 32;
/// If it is read more often, so many of its rows are made ready, a vector of each.
const PANEL_TERMS: usize = 120;
/// They serve so many rows of the left factor. Each list is short enough for the allocator to wipe it.
const PANEL_ROWS: usize = 64;
/// The most words in a matrix that is given one lane.
const SMALL_WORDS: usize = 64;

type PanelRow = [Weight; PANEL_TERMS];

/// The sizes in `out[b, i, j] += sum(left[b, i, k] * right[b, k, j])`.
#[derive(Clone, Copy, Debug)]
pub struct Dims {
    /// The range of `b`.
    pub batch: usize,
    /// The range of `i`.
    pub rows: usize,
    /// The range of `k`.
    pub inner: usize,
    /// The range of `j`.
    pub cols: usize,
}

/// `out += left * right`, for a batch of matrices. Panics if a length is not what `dims` says.
pub fn add_matmul(dims: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let Dims { batch, rows, inner, cols } = dims;
    assert_eq!([left.len(), right.len(), out.len()], [rows * inner, inner * cols, rows * cols].map(|n| batch * n));
    if out.len() * inner > 0 {
        add_in_parts(dims, left, right, out, 4 * rayon::current_num_threads() - 3);
    }
}

fn add_in_parts(dims: Dims, left: &[Word], right: &[Word], out: &mut [Word], most_parts: usize) {
    let (Dims { batch, rows, inner, cols }, terms) = (dims, out.len() * dims.inner);
    // A short inner range is bound by memory, and so worth splitting sooner.
    let large = most_parts > 1 && terms + 4 * (left.len() + right.len() + out.len()) > 4 * PARALLEL_TERMS;
    if large && batch > 1 {
        let half = batch / 2;
        let (left, right) = (left.split_at(half * rows * inner), right.split_at(half * inner * cols));
        let out = out.split_at_mut(half * rows * cols);
        rayon::join(
            || add_in_parts(Dims { batch: half, ..dims }, left.0, right.0, out.0, most_parts / 2),
            || add_in_parts(Dims { batch: batch - half, ..dims }, left.1, right.1, out.1, most_parts / 2),
        );
    } else if large && rows >= 8 * TILE_ROWS {
        let half = (rows / 2).next_multiple_of(TILE_ROWS);
        let (left, out) = (left.split_at(half * inner), out.split_at_mut(half * cols));
        rayon::join(
            || add_in_parts(Dims { rows: half, ..dims }, left.0, right, out.0, most_parts / 2),
            || add_in_parts(Dims { rows: rows - half, ..dims }, left.1, right, out.1, most_parts / 2),
        );
    } else if terms == batch {
        add_entrywise(left, right, out);
    } else if batch >= WIDTH && (rows * inner).max(inner * cols).max(rows * cols) <= SMALL_WORDS {
        add_small(dims, left, right, out);
    } else if 2 * cols <= WIDTH && cols < rows && 4 * rows >= WIDTH {
        add_tall(dims, left, right, out);
    } else if cols == 1 {
        for (i, (out, left)) in out.iter_mut().zip(left.chunks_exact(inner)).enumerate() {
            *out += dot(left, &right[i / rows * inner..][..inner]);
        }
    } else if rows <= 2 * TILE_ROWS {
        add_streamed(dims, left, right, out);
    } else {
        add_panels(dims, left, right, out);
    }
}

/// `outs[j][i] += sum(left[i, k] * columns[j][k])`. The columns are equally long, and not empty.
pub fn add_row_sums(left: &[Word], columns: [&[Word]; TILE_ROWS], mut outs: [&mut [Word]; TILE_ROWS]) {
    let (inner, rows) = (columns[0].len(), outs[0].len());
    assert!(left.len() == rows * inner && outs.iter().all(|out| out.len() == rows));
    if left.len() > PARALLEL_TERMS && rows >= 2 * WIDTH && rayon::current_num_threads() > 1 {
        let half = (rows / 2).next_multiple_of(WIDTH);
        let (first, left) =
            (outs.each_mut().map(|out| out.split_off_mut(..half).unwrap_or_default()), left.split_at(half * inner));
        rayon::join(|| add_row_sums(left.0, columns, first), || add_row_sums(left.1, columns, outs));
        return;
    }
    let weights = Vec::from_iter(columns.iter().flat_map(|column| column.iter().copied().map(weight)));
    let mut room = vec![Ready::ZERO; inner.next_multiple_of(WIDTH).min(TALL_TERMS)];
    for row in (0..rows).step_by(WIDTH) {
        let mut sums = [Packed::ZERO; TILE_ROWS];
        sum_rows(&left[row * inner..], &weights, &mut room, &mut sums);
        outs.iter_mut().zip(&sums).for_each(|(out, sum)| add_vector(sum, &mut out[row..]));
    }
}

/// Reads `out.len()` columns, a whole number of squares, of rows that are `stride` apart.
#[inline(always)]
fn read_columns(words: &[Word], start: usize, stride: usize, out: &mut [Ready]) {
    for (first, out) in (start..).step_by(WIDTH).zip(out.as_chunks_mut::<WIDTH>().0) {
        out.iter_mut().zip(columns_at(words, first, stride)).for_each(|(out, column)| *out = Ready::of(column));
    }
}

/// For many small matrices. Each lane has one.
fn add_small(Dims { batch, rows, inner, cols }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let [of_left, of_right, of_out] = [rows * inner, inner * cols, rows * cols];
    let [mut lefts, mut rights] = [of_left, of_right].map(|len| vec![Ready::ZERO; len.next_multiple_of(WIDTH)]);
    let (mut sums, mut column) = (Packed::zero_vec(of_out), vec![Ready::ZERO; inner]);
    for (first, out) in (0..batch).step_by(WIDTH).zip(out.chunks_mut(WIDTH * of_out)) {
        read_columns(left, first * of_left, of_left, &mut lefts);
        read_columns(right, first * of_right, of_right, &mut rights);
        for col in 0..cols {
            column.iter_mut().zip(rights.chunks_exact(cols)).for_each(|(out, row)| *out = row[col]);
            let (whole, column) = (rows - rows % TILE_ROWS, &column[..inner]);
            for row in (0..whole).step_by(TILE_ROWS) {
                let mut tile = [&lefts[..inner]; TILE_ROWS];
                tile.iter_mut().zip(row..).for_each(|(left, row)| *left = &lefts[row * inner..][..inner]);
                let tile = sums_of_products::<TILE_ROWS>(inner, |i, k| tile[i][k], |k| column[k]);
                (row..).zip(tile).for_each(|(row, sum)| sums[row * cols + col] = sum);
            }
            for row in whole..rows {
                let left = &lefts[row * inner..][..inner];
                [sums[row * cols + col]] = sums_of_products(inner, |_, k| left[k], |k| column[k]);
            }
        }
        add_columns(&sums, out, of_out, WIDTH.min(batch - first));
    }
}

/// So many columns of a tall factor are made ready at once.
const TALL_TERMS: usize = 64;

/// Adds the first rows of `left`, one in each lane, under each of the lists that `weights` holds.
#[inline(always)]
fn sum_rows(left: &[Word], weights: &[Weight], room: &mut [Ready], sums: &mut [Packed]) {
    let inner = weights.len() / sums.len();
    for first in (0..inner).step_by(TALL_TERMS) {
        // Lanes past the last row, and columns past the last term, hold other words and are not used.
        let terms = TALL_TERMS.min(inner - first);
        (0..terms * WIDTH).step_by(LINE_WORDS).for_each(|at| prefetch(left, WIDTH * (inner + first) + at));
        read_columns(left, first, inner, &mut room[..terms.next_multiple_of(WIDTH)]);
        let columns = &room[..terms];
        add_sums(sums, 1, |col| &weights[col * inner + first..][..terms], |k| columns[k]);
    }
}

/// For products with few columns. Each lane has a row.
fn add_tall(Dims { rows, inner, cols, .. }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let (mut weights, mut sums) = (vec![Weight::default(); cols * inner], [Packed::ZERO; WIDTH]);
    let mut room = vec![Ready::ZERO; inner.next_multiple_of(WIDTH).min(TALL_TERMS)];
    let matrices = out.chunks_exact_mut(rows * cols).zip(right.chunks_exact(inner * cols));
    for (matrix, (out, right)) in matrices.enumerate() {
        for (k, right) in right.chunks_exact(cols).enumerate() {
            right.iter().enumerate().for_each(|(col, &word)| weights[col * inner + k] = weight(word));
        }
        for (row, out) in (matrix * rows..).step_by(WIDTH).zip(out.chunks_mut(WIDTH * cols)) {
            sums[..cols].fill(Packed::ZERO);
            sum_rows(&left[row * inner..], &weights, &mut room, &mut sums[..cols]);
            add_columns(&sums[..cols], out, cols, out.len() / cols);
        }
    }
}

/// For products with few rows. Each lane has a column. A row's last vector may run on into the next row, and those lanes
/// are thrown away.
fn add_streamed(Dims { rows, inner, cols, .. }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let (vectors, mut weights) = (cols.div_ceil(WIDTH), [[Weight::default(); STREAMED_TERMS]; 2 * TILE_ROWS]);
    let mut sums = Packed::zero_vec(rows * vectors);
    for (matrix, (out, left)) in out.chunks_exact_mut(rows * cols).zip(left.chunks_exact(rows * inner)).enumerate() {
        for first in (0..inner).step_by(STREAMED_TERMS) {
            let terms = STREAMED_TERMS.min(inner - first);
            let rest = &right[(matrix * inner + first) * cols..];
            let right = at_least(rest, (terms - 1) * cols + vectors * WIDTH);
            for (weights, left) in weights.iter_mut().zip(left.chunks(inner)) {
                match left[first..].first_chunk::<STREAMED_TERMS>() {
                    Some(words) => *weights = array::from_fn(|k| weight(words[k])),
                    None => weights.iter_mut().zip(&left[first..]).for_each(|(out, &word)| *out = weight(word)),
                }
            }
            for vector in 0..vectors {
                if (vector * WIDTH).is_multiple_of(LINE_WORDS) {
                    // Past the end of these rows come the next.
                    let col = vector * WIDTH + (4 * LINE_WORDS).min(cols);
                    let ahead = if col < cols { col } else { col + (terms - 1) * cols };
                    (0..terms).for_each(|k| prefetch(rest, ahead + k * cols));
                }
                let right = |k: usize| Ready::of(vector_at(&right, k * cols + vector * WIDTH));
                add_sums(&mut sums[vector..], vectors, |row| &weights[row][..terms], right);
            }
        }
        for (out, sums) in out.chunks_exact_mut(cols).zip(sums.chunks_exact(vectors)) {
            add_scaled(Word::ONE, &Packed::unpack_slice(sums)[..cols], out);
        }
        sums.fill(Packed::ZERO);
    }
}

/// For all other products. Each lane has a column, and a panel of the right factor is made ready once for many rows.
fn add_panels(Dims { rows, inner, cols, .. }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let evenly = |len: usize, most: usize| len.div_ceil(len.div_ceil(most)).next_multiple_of(TILE_ROWS);
    let (depth, height) = (evenly(inner, PANEL_TERMS).min(inner), evenly(rows, PANEL_ROWS));
    let (mut panel, mut weights) = (vec![Ready::ZERO; depth], vec![[Weight::default(); PANEL_TERMS]; height]);
    let matrices = out.chunks_exact_mut(rows * cols).zip(left.chunks_exact(rows * inner));
    for ((out, left), right) in matrices.zip(right.chunks_exact(inner * cols)) {
        for (first, right) in (0..).step_by(depth).zip(right.chunks(depth * cols)) {
            let panel = &mut panel[..right.len() / cols];
            for (out, left) in out.chunks_mut(height * cols).zip(left.chunks(height * inner)) {
                let weights = &mut weights[..left.len() / inner];
                for (weights, left) in weights.iter_mut().zip(left.chunks_exact(inner)) {
                    weights.iter_mut().zip(&left[first..][..panel.len()]).for_each(|(out, &word)| *out = weight(word));
                }
                for col in (0..cols).step_by(WIDTH) {
                    // Lanes past the end of a row add zero to the next.
                    let within = Packed::from_fn(|lane| Word::from_bool(col + lane < cols));
                    for (k, ready) in panel.iter_mut().enumerate() {
                        prefetch(right, k * cols + col + 2 * LINE_WORDS);
                        *ready = Ready::of(padded_vector(&right[k * cols + col..]));
                    }
                    add_panel(weights, panel, (col + WIDTH > cols).then_some(within), &mut out[col..], cols);
                }
            }
        }
    }
}

/// Adds one vector to each row of `out`, of which `weights` has a list each.
#[inline(never)]
fn add_panel(weights: &[PanelRow], panel: &[Ready], within: Option<Packed>, out: &mut [Word], stride: usize) {
    let (tiles, rest) = weights.as_chunks::<TILE_ROWS>();
    for (tile, weights) in tiles.iter().enumerate() {
        add_tile(weights, panel, within, &mut out[tile * TILE_ROWS * stride..], stride);
    }
    let out = out.get_mut(tiles.len() * TILE_ROWS * stride..).unwrap_or_default();
    if let Some(three) = rest.first_chunk::<3>() {
        add_tile(three, panel, within, out, stride);
    } else if let Some(two) = rest.first_chunk::<2>() {
        add_tile(two, panel, within, out, stride);
    } else if let Some(one) = rest.first_chunk::<1>() {
        add_tile(one, panel, within, out, stride);
    }
}

#[inline(always)]
fn add_tile<const ROWS: usize>(
    weights: &[PanelRow; ROWS],
    panel: &[Ready],
    within: Option<Packed>,
    out: &mut [Word],
    stride: usize,
) {
    let terms = panel.len().min(PANEL_TERMS);
    let mut sums = sums_of_products::<ROWS>(terms, |row, k| Ready::splat(weights[row][k]), |k| panel[k]);
    if let Some(within) = within {
        sums.iter_mut().for_each(|sum| *sum *= within);
    }
    for (row, sum) in sums.iter().enumerate() {
        prefetch(out, row * stride + LINE_WORDS);
        add_vector(sum, &mut out[row * stride..]);
    }
}
