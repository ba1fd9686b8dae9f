//! Draws the pulse in its beam, beside the strength that every beam showed.

use std::fs::File;
use std::io::BufWriter;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use colorous::{Color, INFERNO};
use font8x8::legacy::BASIC_LEGACY;

use super::pulse::{Detection, Excess};

const WIDTH: usize = 1100;
const HEIGHT: usize = 660;
const ROWS: Range<usize> = 92..604;
const WATERFALL: Range<usize> = 40..808;
const BARS: Range<usize> = 880..1040;
const PAPER: Color = Color { r: 18, g: 18, b: 24 };
const INK: Color = Color { r: 225, g: 225, b: 230 };
const FAINT: Color = Color { r: 130, g: 130, b: 145 };

pub fn draw(power: &Excess, found: &Detection, path: &Path) -> Result<()> {
    let mut canvas = Canvas(vec![PAPER.as_array(); WIDTH * HEIGHT]);
    let strongest = found.strengths[found.beam];
    let title = format!("A dispersed pulse in beam {} of {}", found.beam, power.beams);
    canvas.write(WATERFALL.start, 24, 3, INK, &title);

    canvas.write(WATERFALL.start, ROWS.start - 22, 2, FAINT, "high frequency");
    canvas.write(WATERFALL.start, ROWS.end + 10, 2, FAINT, "low frequency");
    canvas.write(WATERFALL.end - 7 * 16, ROWS.end + 10, 2, FAINT, "time ->");
    // The pulse fills the first half of its period.
    let times = power.times / 2;
    for (channel, time) in (0..power.channels).flat_map(|channel| (0..times).map(move |time| (channel, time)))
    {
        let colour = INFERNO.eval_continuous(f64::from(power.at(found.beam, channel, time) + 2.0) / 14.0);
        let rows = cell(&ROWS, power.channels - 1 - channel, power.channels);
        canvas.fill(cell(&WATERFALL, time, times), rows, colour);
    }

    canvas.write(BARS.start - 40, ROWS.start - 22, 2, FAINT, "S/N by beam");
    for (beam, strength) in found.strengths.iter().enumerate() {
        let (rows, chosen) = (cell(&ROWS, beam, power.beams), beam == found.beam);
        let end = BARS.start + 1 + (BARS.len() as f32 * strength / strongest) as usize;
        let colour = if chosen { INFERNO.eval_continuous(0.8) } else { FAINT };
        canvas.fill(BARS.start..end, rows.start + 2..rows.end - 2, colour);
        canvas.write(BARS.start - 26, rows.start + 4, 1, colour, &format!("{beam:2}"));
        canvas.write(end + 6, rows.start + 4, 1, colour, &format!("{strength:.0}"));
    }
    canvas.save(path).with_context(|| format!("cannot write {}", path.display()))
}

/// Part number `index` of `span`, cut into `count`.
fn cell(span: &Range<usize>, index: usize, count: usize) -> Range<usize> {
    span.start + span.len() * index / count..span.start + span.len() * (index + 1) / count
}

struct Canvas(Vec<[u8; 3]>);

impl Canvas {
    fn fill(&mut self, columns: Range<usize>, rows: Range<usize>, colour: Color) {
        rows.for_each(|row| self.0[row * WIDTH..][columns.clone()].fill(colour.as_array()));
    }

    fn write(&mut self, left: usize, top: usize, scale: usize, colour: Color, text: &str) {
        for (place, letter) in text.bytes().enumerate() {
            for (row, bits) in BASIC_LEGACY[usize::from(letter)].iter().enumerate() {
                for column in (0..8).filter(|column| bits >> column & 1 == 1) {
                    let (x, y) = (left + (place * 8 + column) * scale, top + row * scale);
                    self.fill(x..x + scale, y..y + scale, colour);
                }
            }
        }
    }

    fn save(&self, path: &Path) -> Result<()> {
        let mut encoder = png::Encoder::new(BufWriter::new(File::create(path)?), WIDTH as u32, HEIGHT as u32);
        encoder.set_color(png::ColorType::Rgb);
        let mut writer = encoder.write_header()?;
        writer.write_image_data(self.0.as_flattened())?;
        Ok(writer.finish()?)
    }
}
