//! The yardstick of `bench/feed_rate.py`: feeds the input `x` from memory, uncopied, and prints the seconds.
//!
//! Its arguments are a cluster file, and a file of raw tokens.

use std::io::Read;
use std::time::Instant;

use retune_buffer::Buffer;
use retune_client::Client;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, cluster, tokens] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: feed_rate CLUSTER.toml TOKENS".into());
    };
    let mut file = std::fs::File::open(tokens)?;
    let mut tokens = Buffer::new(file.metadata()?.len() as usize);
    file.read_exact(&mut tokens)?;
    let (tokens, client) = (tokens.freeze(), Client::open(cluster).await?);
    let mut source = client.source("x", Default::default()).await?;

    let start = Instant::now();
    source.send(tokens.clone()).await?;
    source.flush().await?;
    println!("{}", start.elapsed().as_secs_f64());
    Ok(source.close().await?)
}
