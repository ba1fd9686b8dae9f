//! Writes each target's first inputs into a folder of its name, within the folder that is given.

use std::fs;
use std::path::PathBuf;

use retune_fuzz::{script, wire};

fn main() -> std::io::Result<()> {
    let corpus = PathBuf::from(std::env::args_os().nth(1).expect("usage: seeds FOLDER"));
    for (target, seeds) in
        [("wire", wire::seeds()), ("handlers", script::seeds()), ("cluster", script::seeds())]
    {
        fs::create_dir_all(corpus.join(target))?;
        for (index, seed) in seeds.iter().enumerate() {
            fs::write(corpus.join(target).join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
