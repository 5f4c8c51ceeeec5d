# Announcements from a standby gateway
