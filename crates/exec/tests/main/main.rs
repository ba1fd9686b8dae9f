mod chain;
mod cluster;
mod fusing;
mod kernels;
mod local;
mod random;
mod sharing;
mod subgraphs;
