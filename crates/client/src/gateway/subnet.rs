//! The addresses from which a gateway takes packets.

use std::net::IpAddr;
use std::str::FromStr;

/// Written as `10.0.3.0/24`, or as one address.
#[derive(Clone, Copy, Debug)]
pub struct Subnet {
    address: IpAddr,
    /// How many of its last bits may differ.
    host_bits: u32,
}

impl Subnet {
    pub fn contains(&self, address: IpAddr) -> bool {
        let difference = match (self.address, address.to_canonical()) {
            (IpAddr::V4(ours), IpAddr::V4(theirs)) => u128::from(ours.to_bits() ^ theirs.to_bits()),
            (IpAddr::V6(ours), IpAddr::V6(theirs)) => ours.to_bits() ^ theirs.to_bits(),
            _ => return false,
        };
        difference.unbounded_shr(self.host_bits) == 0
    }
}

impl FromStr for Subnet {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Subnet, Self::Err> {
        let (address, prefix) =
            text.split_once('/').map_or((text, None), |(address, it)| (address, Some(it)));
        let parse = || {
            let address: IpAddr = address.parse().ok()?;
            let bits: u32 = if address.is_ipv4() { 32 } else { 128 };
            Some(Subnet { address, host_bits: bits.checked_sub(prefix.map_or(Ok(bits), str::parse).ok()?)? })
        };
        parse().ok_or("give an IP address, or a subnet such as 10.0.3.0/24")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subnet_has_the_addresses_with_its_prefix() {
        let contains = |subnet: &str, address: &str| {
            subnet.parse::<Subnet>().unwrap().contains(address.parse().unwrap())
        };
        assert!(contains("10.0.3.0/24", "10.0.3.255") && contains("10.0.3.0/24", "::ffff:10.0.3.1"));
        assert!(!contains("10.0.3.0/24", "10.0.2.255") && !contains("10.0.3.1", "10.0.3.0"));
        assert!(contains("::/0", "fe80::1") && !contains("::/0", "10.0.3.1"));
        assert!("10.0.3.0/33".parse::<Subnet>().is_err());
    }
}
